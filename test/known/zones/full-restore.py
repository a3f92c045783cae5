"""Small nodes have as many leases as they take, and are restored. A listing then leaves those out. CONTROL=1 sends a third."""

from crig import *

COUNT = 10000


def leases(n: int, t: float) -> list[dict[str, object]]:
    return [acquire(t, f"10.{8 + (i >> 16)}.{i >> 8 & 255}.{i & 255}", f"s{n}", until_released=True) for i in range(n * COUNT, (n + 1) * COUNT)]


def test() -> str | bool:
    limited = write("limited", f'#!/bin/sh\n[ $1 = serve ] && ulimit -d {600 << 10}\nexec {LEASEMAP} "$@"\n')
    os.chmod(limited, 0o755)
    ns = cluster(*FAST, program=limited)
    over = fleet(ns[0])
    for n in range(25 if CONTROL else 110):
        t = time.time()
        if ns[0].post("/v1/leases", {"source": "big", "run": "1", "complete_before": stamp(t), "events": leases(n, t)}, limit=8)[0] != 200:
            say("refused after", n * COUNT)
            break
    ns[0].leases(time.time(), source="big", run="1")
    ns[0].cli("backup", path("backup.tar"))
    over.set()
    down(ns)
    ns = cluster(*FAST, name="r", first=10, program=limited, backup=path("backup.tar"))
    for header, events in ({"source": "sched"}, []), ({"source": "big", "run": "1"}, [acquire(time.time(), "10.99.0.1", "x", until_released=True)]):
        asked = ns[0].leases(None, **header)
        listing = {**header, "listed": asked["restored_at"], "cluster_id": asked["cluster_id"], "complete_before": stamp(time.time()), "events": events}
        say("a listing gets", ns[0].post("/v1/leases", listing, limit=45)[0])
    dead = until("a death", lambda: [n for n in ns if n.process.poll() is not None], 20, must=False)
    return bool(dead) and f"the listing has killed {len(dead)} nodes: " + run("grep", "-m1", "-E", "fatal|panic", dead[0].dir + ".log", check=False).text


main(test)
