"""KNOWN (k-79). PAGES open pages of the web map ask its questions at its pace, beside the simulated fleet, on nodes
that have one core each. A new edge is sent every 2 s and timed. CONTROL=1: there are 5 pages."""

import asyncio
import os
import random
import resource
import subprocess
import threading
import time

from rig import *

PAGE = [
    [("callers", "edges?callee=S&limit=200&latest=true", 2)],
    [("callees", "edges?caller=S&limit=200&latest=true", 2)],
    [("series", "series?callee=S&points=120&limit=1", 2), ("changes", "changes?callee=S&limit=200", 4), ("blast", "blast?service=S&limit=200", 4)],
]


async def reader(questions, name, node, until, tally):
    await asyncio.sleep(random.random() * 5)
    r = w = None
    while time.time() < until:
        for kind, path, rest in questions:
            status = 0
            try:
                if not w:
                    r, w = await asyncio.open_connection("127.0.0.1", PORT + node)
                w.write(("GET /v1/%s&since=300s HTTP/1.1\r\nHost: localhost\r\n\r\n" % path.replace("=S", "=" + name)).encode())
                head = (await asyncio.wait_for(r.readuntil(b"\r\n\r\n"), 15)).lower()
                if b"content-length:" in head:
                    await r.readexactly(int(head.split(b"content-length:")[1].split()[0]))
                else:
                    while len(await r.readexactly(int(await r.readline(), 16) + 2)) > 2:
                        pass
                status = int(head.split()[1])
            except (OSError, EOFError, ValueError, asyncio.TimeoutError):
                w = w and w.close()
            tally.setdefault(kind, []).append(status == 200)
            if time.time() > until:
                return
            await asyncio.sleep((1 if status == 429 else rest) + random.random() / 2)


def test(c):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = sorted(os.sched_getaffinity(0))
    c.up(memory_mib=4096, wrap=lambda n: ["taskset", "-c", str(cores[(PORT + n) % len(cores)])])
    fleet = subprocess.Popen(
        [BIN, "simulate", "--to", "127.0.0.1:%d" % PORT, "--rate", os.environ.get("RATE", "400000"), "--duration", "100s"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        c.must(
            "/v1/leases",
            {"source": "marks", "now": iso(time.time()), "events": [acquire(time.time() - 5, "192.0.2.%d" % i, "mark%d" % i) for i in range(1, 40)]},
        )
        time.sleep(25)
        names = [s["name"] for s in c.must("/v1/services?limit=500")["services"]]
        until, tally, waits = time.time() + 35, {}, []

        def mark(i):
            time.sleep(2 * i)
            began = time.time()
            batch = {"source": "marks", "run": "r", "seq": i - 1, "flows": [flow(began, "192.0.2.1", "192.0.2.%d" % i)]}
            while c.call("/v1/flows", batch, timeout=10)[0] != 200 and time.time() < began + 30:
                time.sleep(0.2)
            while not c.call("/v1/edges?callee=mark%d" % i, node=i % 3, timeout=15)[1].get("edges") and time.time() < began + 30:
                time.sleep(0.2)
            waits.append(time.time() - began)

        async def crowd():
            pages = [random.choice(["checkout", random.choice(names)]) for _ in range(5 if CONTROL else int(os.environ.get("PAGES", 2000)))]
            await asyncio.gather(*[reader(q, name, i % 3, until, tally) for i, name in enumerate(pages) for q in PAGE])

        marks = [threading.Thread(target=mark, args=(i,)) for i in range(2, 16)]
        [m.start() for m in marks]
        asyncio.run(crowd())
        [m.join() for m in marks]
    finally:
        fleet.kill()
        fleet.wait()
    shares = {kind: sum(ok) / len(ok) for kind, ok in tally.items()}
    print("answered:", ", ".join("%s %.0f%%" % (k, 100 * s) for k, s in sorted(shares.items())), "; worst new edge %.1f s" % max(waits))
    return (
        (["a new edge took %.0f s" % max(waits)] if max(waits) > 5 else [])
        + (["%.0f%% of blast radii were answered" % (100 * shares["blast"])] if shares["blast"] < 0.5 else [])
        + ["n%d died: %s" % d for d in c.dead().items()]
    )


main(test)
