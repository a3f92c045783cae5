"""vaults-3: after two lost disks, the runbook's export saves all the final history that the survivors have. This one passes.

survivor-export.py NODES [restart]. CONTROL=1 has no late leases.
"""

import csv

from rig import *


def test():
    c, now = Cluster().create(("",) * int(sys.argv[1])), int(time.time()) // 10 * 10
    old = now - 3600
    c.leases("l", events=[acquire(old, f"10.0.0.{i}", f"old-{i}") for i in range(1, 201)], complete_before=stamp(now - 20))
    c.flows("earlier", 1, [flow(old + i, f"10.0.0.{i}", "10.0.0.1") for i in range(1, 201)], complete_before=stamp(now - 20), last=True)

    def leases():  # They come 8 s late.
        for i in range(3000):
            t = time.time()
            late = [] if CONTROL else [acquire(t - 8, f"10.0.1.{(5 * i + k) % 50}", f"s{(i + k) % 37}", f"w{i}") for k in range(5)]
            try:
                c.post("/v1/leases", dict(source="l", events=late, complete_before=stamp(t - 10)), timeout=2)
            except HarnessError:
                return
            time.sleep(0.2)

    threading.Thread(target=leases, daemon=True).start()
    for i in range(15):
        Probe(c, f"p{i}", lambda t: [flow(t, f"10.0.1.{k}", "10.0.0.1") for k in range(50)])
    c.wait_final(time.time())
    lost = sorted(int(name[1:]) for name in next(g for g in c.status()["groups"] if g["name"] == "shard 0")["replicas"])[1:]
    c.stop(*lost)
    if "restart" in sys.argv:
        for n in c.live():
            c.stop(n), c.start(n)
    for n in lost:
        shutil.rmtree(c.data(n)), c.start(n)
    time.sleep(40)

    def export(n, *span):
        done = c.cli("export", *span, to=c.addr(n), check=False)
        rows = list(csv.DictReader(done.stdout.splitlines()))
        found = sum(row["kind"] == "edge" and row["caller"].startswith("old-") for row in rows)
        say(f"n{n}", *span, "exit", done.returncode, f"has {found} of the 200 final edges;", rows[0]["warnings"] if rows else done.stderr[:300])
        return found

    survivors = [n for n in c.nodes if n not in lost]
    whole = [export(n, "--since", "30d", "--to-time", c.status(n)["final_before"]) for n in survivors]
    final = [export(n, "--from", stamp(old), "--to-time", stamp(now - 20)) for n in survivors]
    return max(whole) < max(final) and f"the runbook's export saves at most {max(whole)} of the {max(final)} old edges that the survivors have"


main(test)
