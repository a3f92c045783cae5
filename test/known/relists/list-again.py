"""relists-7: a List that is tried again also lists what the failed one had. CONTROL=1 leaves the failed one out."""

from rig import *


def test():
    start("--close-delay", "2s")
    t = window(time.time()) - 600
    link = Link()

    def program():
        p = Program(link.nodes, OnlyNodes=True)
        p.do("leases", name="scheduler")
        return p

    p = program()
    p.do("leases.send", events=acquires(t), time=ts(t + 200))
    p.kill()
    p = program()
    if not CONTROL:
        link.cut = True
        print("first List:", p.ask("leases.list", events=acquires(t), time=ts(t + 210), seconds=2)["err"][:60])
        link.cut = False
    p.do("leases.list", events=acquires(t)[1:], time=ts(t + 220))  # Cart has gone meanwhile.
    flows([(t + 350, "10.0.0.7")] * 5, t, t + 400)
    settle(p, t + 400)
    x = final(t + 350, t + 360)
    print(counts(x["edges"]), codes(x), "owner now:", call("/v1/whois?address=10.0.0.7").get("service"))
    return ("cart", "checkout") in counts(x["edges"])


main(test, "the List that succeeded left cart out, and cart keeps the address", "cart's lease has ended")
