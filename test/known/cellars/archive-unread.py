"""`partner` is a range, so no outage explains its own. It fails while db does, in the silence of a lease source.
The lease archive of the node that leads the outages is damaged just as that source returns. That node repairs it.
CONTROL=1 leaves the archive whole.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s", "--shards", "2"]).up()
    s = Silence(c, 2, probe=os.environ.get("PROBE", "probe-a"))
    s.leases("other", s.start, scope=["10.5.0.0/24", "203.0.113.0/24"], events=[acquire("203.0.113.0/24", "partner", s.start)])
    dies = s.stop + 60
    s.dead = lambda t: dies <= t < dies + 180
    s.more = lambda t: (
        []
        if t > s.stop + 800
        else [flow(t + 2, "203.0.113.7", "10.5.0.2", failed=s.dead(t)), flow(t + 2, "10.5.0.3", "10.5.0.2", failed=s.dead(t))] * 8
        + [flow(t + 2, "10.5.0.1", "203.0.113.9", failed=dies + 20 <= t < dies + 120)] * 8
    )
    s.leases("other", s.start, events=[acquire("10.5.0.9", "cron%d" % (t % 7), t) for t in range(int(s.start), int(s.end), 60)])
    s.leases("other", s.start, events=[release("203.0.113.0/24", "partner", s.stop + 900)])
    s.play()
    wait("an archive", lambda: all(s.files(n, "leases-*") for n in range(3)), 120)
    time.sleep(35)
    print([os.path.basename(f) for f in s.files(0, "leases-*")])
    leader = int(next(g for g in c.status(0)["groups"] if "outage" in json.dumps(g))["leader"][1:])

    def damage():
        for f in [] if CONTROL else s.files(leader, "leases-*[0-9]"):
            os.truncate(f, 20)

    mended = every(0.01, damage)
    s.back()
    wait("finality", lambda: c.mark(0) >= s.end - 10)
    time.sleep(8)
    mended.set()
    time.sleep(10)
    print([l[:250] for l in c.log(leader).splitlines() if "WARN" in l][-5:])
    got = [
        [
            (o["service"], o["root"], o.get("caused_by"), o.get("state") or o.get("provisional"))
            for o in c.ask(n, "/v1/outages", from_=s.start, to=s.end)["outages"]
        ]
        for n in range(3)
    ]
    print(got)
    if any(o[0] == "partner" and not o[1] for o in got[0]):
        return "the final outage of the range partner is stored as caused by db"


run(main)
