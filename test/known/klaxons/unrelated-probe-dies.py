"""sprints-1: a share of web's calls to checkout fail for 5 minutes, and web tries them again. As that is repaired, the machine of an unrelated
probe is shut down. 25 minutes later checkout still pages.
DIP=1: no retries; 8% fail, and traffic is a tenth lower afterwards. CONTROL=1: the other probe goes on."""

from rig import *


def play():
    now = int(time.time()) // 10 * 10
    ZERO = now - 30 * MINUTE
    FIX = ZERO + 5 * MINUTE
    c = Cluster("--silence", "10s")
    f = Fleet(ZERO - 10 * MINUTE)  # The short silence only saves waiting 5 minutes.
    if os.environ.get("DIP"):
        f.calls("web", "checkout", during((0, FIX), share=20, otherwise=18), during((ZERO, FIX), share=0.08))
    else:
        f.calls("web", "checkout", 10)
        f.calls("web", "checkout", during((ZERO, FIX), share=2.5), 1)
    f.calls("batch", "reports", 2, probe="other")
    c.send_leases(f, f.start - 50)
    c.send_flows(f, FIX, "other")
    c.send_flows(f, now - 5, "probe")
    if CONTROL:
        c.send_flows(f, now - 5, "other")
    c.send_leases(f, now - 5)
    c.live(f, running=lambda name, t: CONTROL or name != "other")
    c.wait(now - 60)
    for o in c.outages(ZERO - MINUTE):
        print(brief(o, ZERO))
    up, pages = c.scrape()
    need(up, "stale")
    wrong = ["checkout still pages after 25 minutes with no failure"] if pages else []
    if not CONTROL:
        need(c.show("sources", "retire", "other", "--kind", "flows")[0] == 0, "retire")
    c.wait(int(time.time()) // 10 * 10 + 20)
    found = c.outages(ZERO - MINUTE)
    need(len(found) == 1, "one outage")
    print(brief(found[0], ZERO))
    if (late := (unix(found[0].get("until")) or now) - FIX) > 20:
        wrong.append(f"the {found[0]['state']} outage ends {late} s after its last failure")
    return "; ".join(wrong)


main(play)
