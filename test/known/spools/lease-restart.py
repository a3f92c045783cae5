"""spools-3: a LeaseSource restarts and sends its current leases, as the manual says. Argument: send or list."""

from rig import *


def test():
    start("--close-delay", "2s")
    t = window(time.time()) - 600
    link = Link()

    def program():
        p = Program(link.nodes, OnlyNodes=True)
        p.do("leases", name="scheduler")
        return p

    def event(kind, at, service):
        return dict(kind=kind, time=ts(at), address="10.0.0.7", workload=service + "-1", service=service)

    p = program()
    p.do("leases.send", events=acquires(t), time=ts(time.time()))
    probe = Program()
    probe.do("probe", probe=dict(Source="probe"))
    w = window(time.time()) + 10
    time.sleep(w - time.time())
    link.cut = True  # Cart goes, and a job has its address for two seconds.
    changes = [event("release", w + 1, "cart"), event("acquire", w + 2, "job"), event("release", w + 4, "job")]
    time.sleep(4)
    probe.add(w + 3, 5)
    print("Send across the cut:", p.ask("leases.send", events=changes, time=ts(time.time()), seconds=2).get("err"))
    link.cut = False
    if not CONTROL:
        p.kill()
        p = program()
    current = acquires(t)[1:]
    p.do("leases.send", time="0001-01-01T00:00:00Z")
    print("MustList:", p.do("leases.mustlist"))
    p.do("leases." + sys.argv[1], events=current, time=ts(time.time()))
    while time.time() < w + 13:
        p.do("leases.send", time=ts(time.time()))
        probe.do("advance", time=ts(time.time()))
        time.sleep(1)
    a = final(w, w + 10)
    print("final:", counts(a["edges"]), "warnings:", codes(a), "| owner now:", call("/v1/whois?address=10.0.0.7").get("service"))
    return ("cart", "checkout") in counts(a["edges"])


main(test, "the previous tenant is a final caller, and still holds the address", "the previous tenant has no flow")
