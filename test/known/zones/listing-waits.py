"""On nodes with 600 MiB, one source's handovers wait for another, which returns with a listing that fits by itself. CONTROL=1 has no handovers."""

from crig import *

COUNT = 10000


def leases(n: int, first: int, t: float) -> list[dict[str, object]]:
    return [acquire(t, f"10.{8 + (i >> 16)}.{i >> 8 & 255}.{i & 255}", f"s{n}", until_released=True) for i in range(first, first + COUNT)]


def test() -> str | bool:
    limited = write("limited", f'#!/bin/sh\nulimit -d {600 << 10}\nexec {LEASEMAP} "$@"\n')
    os.chmod(limited, 0o755)
    ns, away = cluster(*FAST, program=limited), time.time() - 20
    a = ns[0]
    a.leases(away, source="agent", run="1")
    fleet(a)
    for n in range(0 if CONTROL else 110):
        if a.post("/v1/leases", {"source": "jobs", "complete_before": stamp(t := time.time()), "events": leases(n, 0, t)}, limit=3)[0] != 200:
            say("handovers wait after", n * COUNT)
            break
    every(lambda _: a.leases(time.time(), source="jobs"))
    a.leases(None, source="agent", run="2", fresh=True)
    for n in range(55):
        request = {"source": "agent", "run": "2", "complete_before": stamp(away), "events": leases(n, (n + 1) * COUNT, away)}
        began = time.time()
        code, answer = a.post("/v1/leases", request, limit=60)
        if (waited := time.time() - began) > 20:
            say(f"after {n * COUNT} leases it waited {waited:.0f} s:", code, answer, codes(a.status()))
        if code != 200:
            return f"the listing gets {code}, and settling is {time.time() - seconds(a.status()['settled_before']):.0f} s behind"
    return any(m.process.poll() is not None for m in ns) and "a node died"


main(test)
