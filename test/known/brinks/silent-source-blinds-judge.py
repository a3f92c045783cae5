#!/usr/bin/env python3
"""brinks-4: once a lease source is passed over, the judge needs several times its memory, gives up, and starts again for good.

`leasemap simulate` plays the Kestrel fleet at 100,000 flows a second into nodes with 2 GiB. One more lease source has a scope of one address,
which no flow has. It stops after WARM seconds. Later the service shop fails. With CONTROL=1 the source goes on.
"""

from rig import *

MEMORY, WARM, SILENCE = (int(os.environ.get(k, v)) for k, v in (("MEMORY", 2048), ("WARM", 40), ("SILENCE", 150)))


def main():
    with Cluster(["--pass-over", "30s", "--disk-budget", "100000000"], memory=MEMORY, cores=3) as c:
        start = time.time()
        quiet, down = start + WARM, start + WARM + SILENCE
        c.leases([], source="static", scope=["198.51.100.1/32"], complete_before=iso(start - 5))
        c.leases(
            [acquire(start - 5, "192.0.2.1", "front"), acquire(start - 5, "192.0.2.2", "shop")],
            source="own",
            scope=["192.0.2.0/24"],
            complete_before=iso(start - 5),
        )
        feed = Feed(
            c,
            start,
            lambda t: [flow(iso(t + 0.5), "192.0.2.1", "192.0.2.2", failed=t >= down)] * 30,
            lag=2,
            sources=lambda t: ["own", "static"] if t < quiet or CONTROL else ["own"],
        )
        feed.start()
        fleet = subprocess.Popen(
            [os.environ["LEASEMAP"], "simulate", "--to", c.to(), "--rate", "100000", "--progress", "stated", "--duration", f"{WARM + SILENCE + 90}s"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            paged, age = None, 0
            while time.time() < down + 75 and paged is None and not c.dead():
                time.sleep(5)
                if any('root="true",service="shop"' in str(c.http("/metrics/failing", node=i, timeout=5)[1]) for i in range(3)):
                    paged = time.time() - down
                status, a = c.ask("edges", callee="shop")
                age = time.time() - unix(a["as_of"]) if status == 200 else age
                stops = sum(c.log(i).count("stops judging outages") for i in range(3))
                say(f"memory {c.mib()} MiB, as_of {age:.0f} s ago, {stops} stops,", [w["code"] for w in a.get("warnings") or []] if status == 200 else status)
            if feed.error or fleet.poll() is not None:
                raise RuntimeError(feed.error or "simulate has ended")
        finally:
            fleet.kill()
        if c.dead():
            return True, f"a node died: {c.last_words(c.dead()[0])}"
        return paged is None, (
            ("shop never paged in 75 s" if paged is None else f"shop paged after {paged:.0f} s")
            + f"; answers were {age:.0f} s old; the nodes' peaks were {c.mib('VmHWM')} MiB, and they gave up judging {stops} times"
        )


run(main)
