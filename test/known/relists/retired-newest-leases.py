"""relists-6: List does not bring back a retired source's lease that began after its progress. CONTROL=1 has it begin before."""

from rig import *


def test():
    start("--close-delay", "2s")
    t = window(time.time()) - 600
    p = Program()
    p.do("leases", name="scheduler")
    holding = [dict(e, until_released=True) for e in acquires(t)[1:]] + [ev("acquire", t + (190 if CONTROL else 250), "10.0.0.7", "cart", until_released=True)]
    p.do("leases.send", events=holding, time=ts(t + 200))  # Its progress trails.
    cli("sources", "retire", "scheduler", "--kind", "leases")
    who = lambda: [call("/v1/whois?address=" + a).get("service") for a, _ in OWNERS]
    print("retired:", who())
    p.do("leases.send", time=ZERO)
    print("MustList:", p.do("leases.mustlist"))
    print("too late:", p.do("leases.list", events=holding, time=ts(t + 300)))
    p.do("leases.send", time=ts(t + 310))
    print("listed:", who(), "MustList:", p.do("leases.mustlist"))
    flows([(t + 350, "10.0.0.7")] * 5 + [(t + 350, "10.0.0.8")] * 200, t, t + 400)
    settle(p, t + 400)
    x = final(t + 350, t + 360)
    print(counts(x["edges"]), codes(x))
    return ("cart", "checkout") not in counts(x["edges"])


main(test, "cart is listed and acknowledged, but never has its address again", "cart is back")
