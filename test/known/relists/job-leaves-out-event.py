"""relists-8: a job's List leaves out a lease, whose tenant keeps the windows settled since its last run, with no notice. CONTROL=1 uses claims."""

from rig import *


def test():
    start("--close-delay", "2s")
    t = window(time.time()) - 600

    def job(events, at):
        p = Program()
        if CONTROL:
            claims = [dict(address=e["address"], workload=e["workload"], service=e["service"], sure={"from": e["time"]}) for e in events]
            p.do("claims", name="job")
            p.do("claims.open")
            p.do("claims.send", claims=claims, time=ts(at))
            p.do("claims.close")
        else:
            p.do("leases", name="job")
            print("too late:", p.do("leases.list", events=events, time=ts(at)))
            p.do("leases.close")

    other = Program()
    other.do("leases", name="scheduler")
    other.do("leases.send", time=ts(t))
    job(acquires(t), t + 100)
    flows([(t + 350, "10.0.0.7")] * 5, t, t + 400)
    settle(other, t + 400)
    job(acquires(t)[1:], time.time())
    time.sleep(3)
    x = final(t + 350, t + 360)
    print(counts(x["edges"]), codes(x), "owner now:", call("/v1/whois?address=10.0.0.7").get("service"))
    return ("cart", "checkout") in counts(x["edges"]) and "lease_too_late" not in codes(x)


main(test, "cart's lease was to end 250 s earlier, and its final window has no notice", "the window has its notice")
