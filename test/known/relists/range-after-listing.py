"""relists-10: After a restore, a range that was imported or sent after the backup is sent again once the live source has listed. CONTROL=1 sends it before."""

from rig import *


def test():
    start("--close-delay", "2s", "--outage-pause", "2s")
    t = window(time.time()) - 20
    p = Program()
    p.do("leases", name="scheduler")
    holding = acquires(t)[1:]
    p.do("leases.send", events=holding, time=ts(time.time()))
    cli("backup", TMP + "/backup.tar")
    a = time.time()
    time.sleep(1)
    ranges = lambda: call("/v1/leases", dict(source="ranges", events=[ev("acquire", a, "10.0.0.0/8", "office")], last=True))
    ranges()
    p.do("leases.send", events=[ev("acquire", a, "10.0.0.7", "job"), ev("release", a + 1, "10.0.0.7", "job")], time=ts(time.time()))
    down()
    restore()
    if CONTROL:
        ranges()
    p.do("leases.send", time=ZERO)
    p.do("leases.list", events=holding, time=ts(time.time()))
    if not CONTROL:
        ranges()
    flows([(a + 0.5, "10.0.0.7")] * 5, t, time.time())
    w = window(a + 0.5)
    settle(p, w + 10)
    x = final(w, w + 10)
    print(counts(x["edges"]), [e["confirmed"] for e in x["edges"]], codes(x))
    return ("office", "checkout") in counts(x["edges"])


main(test, "job's calls are final as the range's", "no range has the lost time")
