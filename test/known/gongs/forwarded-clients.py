"""gongs-4: an ingress whose clients have machines' addresses pages for one small caller, though it serves 99.7% of its calls.

Kubernetes' default traffic policy gives outside clients such addresses. CONTROL=1: they have a range's name instead.
"""

from rig import *


def play():
    c = Cluster()
    now = int(time.time()) // 10 * 10
    start = now - 600
    f = Fleet(start)
    f.route("ingress", 443, "shop")
    f.calls("internet" if CONTROL else "node:n1", "shop", 60, via=("ingress", 443))
    f.calls("uptime-check", "ingress", 0.2, during((now - 300, now + HOUR)), port=443)
    c.replay(f, now)
    found = c.outages(start, now)
    print(*(brief(o, now) for o in found), sep="\n")
    need(found, "there is an outage")
    return f"{sorted(pages)} pages for 0.3% of its calls" if (pages := c.scrape()[1]) else None


main(play)
