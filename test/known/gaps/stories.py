"""A program on the Go client, whose source has been retired. The argument names the story, and CONTROL=1 leaves its trigger out."""

from program import *

CART, OFFICE = acquire(IP, "cart", 10), acquire("10.0.0.0/8", "office")


def office() -> Cluster:
    c = Cluster(flags=["--outage-pause", "1s"]).up()
    c.post("/v1/sources", {"name": "scheduler", "kind": "leases", "action": "declare"})
    other(c, [DB, OFFICE], 400)
    return c


def shifted_repeat() -> str:
    """A late acquire first comes after the retirement, and is listed at a later restart."""
    cart = dict(CART, until_released=True)
    c, p = office(), Program()
    other(c, [], 200, "slow")
    p.step([cart, acquire("10.0.0.8", "x", 280, until_released=True)], [], 200)
    retire(c)
    p.step([], [cart], 210)
    late = acquire("10.0.0.9", "late", 290 if CONTROL else 250, until_released=True)
    p.step([late], [cart, late], 400)
    other(c, [], 400, "slow")
    caller(c)
    p.kill()
    p = Program()
    p.do("send", [], 410)
    print(p.ask("list", [cart, late], 410))
    time.sleep(2)
    a = view(c, "edges", 350, 360)
    return "a needless " + str(codes(a)) if "lease_too_late" in codes(a) else ""


def resumes_for_ever() -> str:
    c, p = office(), Program(resumes=True)
    p.step([CART], [CART], 200)
    if not CONTROL:
        retire(c)
    p.do("list", [CART], 210)
    p.kill()
    must = (p := Program(resumes=True)).do("send", [], 220)
    p.do("send", [], 400)
    time.sleep(5)
    print("settled:", c.mark(0, "settled_before") - BASE)
    return "a program with Resumes must list, for a retirement that it has long answered" if must else ""


run(globals()[sys.argv[1].replace("-", "_")])
