"""A lease source returns after a long silence. A quarter of the calls to a service outside its scope fail, and that has been paging.
While the judge catches up, fresh scrapes say that it does not page. 30 s of those resolve the alert.

The silence is replayed, and lasts $HOURS (30). CONTROL=1 leaves the source silent.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s"]).up()
    stop = time.time() // 60 * 60 - float(os.environ.get("HOURS", 30)) * 3600
    t, seq, dies = stop - 3600, iter(range(1, 99999)), [1e18]
    leases = lambda name, t, **more: c.post("/v1/leases", {"source": name, "events": [], "complete_before": iso(t), **more})
    send = lambda t, calls: c.post("/v1/flows", {"source": "probe", "run": "r", "seq": next(seq), "complete_before": iso(t), "flows": calls})
    c.post("/v1/sources", {"name": "other", "kind": "leases", "action": "declare"})
    leases("site", stop, scope=["10.4.0.0/24"], events=[acquire("10.4.0.1", "job", t - 5)])
    leases("other", stop, scope=["10.5.0.0/24"], events=[acquire("10.5.0.%d" % (i + 1), name, t - 5) for i, name in enumerate(["web", "db", "cache"])])
    calls = lambda t: [flow(t, "10.4.0.1", "10.5.0.3")] + [flow(t, "10.5.0.1", "10.5.0.2", failed=t > dies[0] and i == 0) for i in range(4)]
    while t < time.time() - 20:
        until = min(t + 1800, time.time() // 10 * 10 - 10)
        send(until, [f for w in range(int(t), int(until), 10) for f in calls(w + 1)])
        leases("other", max(t := until, stop))
        time.sleep(0.2)
    every(1, lambda: send(t := time.time(), calls(t) * 10))
    every(0.5, lambda: leases("other", time.time()))

    def scrape():
        text = call(c.port(0), "/metrics/failing")[1].get("text", "")
        return "\nleasemap_failing_up 1" in text, 'root="true"' in text

    time.sleep(15)
    dies[0] = time.time()
    wait("a page", lambda: scrape() == (True, True), 90, 1)
    time.sleep(40)
    if not CONTROL:
        every(0.5, lambda: leases("site", time.time()))
    back, lapses = time.time(), []
    while time.time() < back + 100:
        if scrape() == (True, False):
            lapses.append(time.time() - back)
        time.sleep(1)
    if lapses:
        return "db went on failing, but %d fresh scrapes had no page for it, from %.0f to %.0f s after the source's return" % (
            len(lapses),
            lapses[0],
            lapses[-1],
        )


run(main)
