#!/usr/bin/env python3
"""brinks-3: each request with a gap adds a claim for every prefix of its source's scope, and nothing weighs those.

The source `inventory` has a scope of 50,000 prefixes, and one claim. The source `other` sends one acquire a second. Nodes have 2 GiB.
  growing   For 45 requests, inventory repeats one unreported time as it grows. Then it only states its progress.
  one       It sends one request with 64 unreported times.
With CONTROL=1 its scope is one prefix that holds the same addresses.
"""

from rig import *

MODE = sys.argv[1] if len(sys.argv) > 1 else "growing"
PREFIXES, MEMORY = (int(os.environ.get(k, v)) for k, v in (("PREFIXES", 50000), ("MEMORY", 2048)))


def main():
    with Cluster(memory=MEMORY, cores=3) as c:
        start = time.time()
        scope = ["10.0.0.0/8"] if CONTROL else [f"{ip(i * 32)}/28" for i in range(PREFIXES)]
        c.leases([], source="other", scope=["11.0.0.0/8"], complete_before=iso(start - 100))
        claim = dict(address=ip(1), workload="db-1", service="db", sure={"from": iso(start - 100)})
        epoch = c.post(
            "/v1/leases", dict(source="inventory", open=True, run="a", clock=iso(start), complete_before=iso(start - 100), scope=scope, claims=[claim])
        )["epoch"]
        Feed(c, start - 10, lambda t: [flow(iso(t), ip(1), ip(1, 11))], sources=lambda t: []).start()
        other = dict(taken=time.time(), answer=None, longest=0)

        def send_other():
            for n in range(1, 1000):
                t = time.time()
                request = dict(source="other", events=[acquire(t, ip(n, 11), "job", f"job-{n}")], complete_before=iso(t - 100))
                while (answer := c.http("/v1/leases", request, node=1, timeout=10))[0] != 200:
                    other["answer"] = answer
                    time.sleep(1)
                other.update(longest=max(other["longest"], time.time() - t), taken=time.time())
                time.sleep(1)

        threading.Thread(target=send_other, daemon=True).start()
        revision = iter(range(1, 10000))

        def send(unreported):
            t = time.time()
            status, _ = c.http(
                "/v1/leases",
                dict(source="inventory", epoch=epoch, revision=next(revision), clock=iso(t), claims=[], unreported=unreported, complete_before=iso(t - 100)),
            )
            time.sleep(max(0, t + 1 - time.time()))
            return status

        time.sleep(2)
        if MODE == "one":
            say("the request got", send([{"from": iso(start + k / 64), "until": iso(start + (k + 0.5) / 64)} for k in range(64)]))
        else:
            statuses = [send([{"from": iso(start), "until": iso(time.time())}]) for _ in range(45) if not c.dead()]
            say(f"{statuses.count(200)} of 45 were taken, and {statuses.count(429)} got 429; memory {c.mib()} MiB")
        end = time.time() + 140
        while time.time() < end and not c.dead() and not (CONTROL and time.time() > end - 120):
            send([])
        if c.dead():
            return True, f"nodes {c.dead()} died: {c.last_words(c.dead()[0])}"
        waits, behind = time.time() - other["taken"], time.time() - unix(c.http("/v1/status")[1]["settled_before"])
        return max(waits, other["longest"]) > 30, (
            f"the other source's longest wait was {max(waits, other['longest']):.0f} s"
            + (f", and it still gets {str(other['answer'])[:150]}" if waits > 10 else "")
            + f"; settling is {behind:.0f} s behind; the nodes' peaks were {c.mib('VmHWM')} MiB"
        )


run(main)
