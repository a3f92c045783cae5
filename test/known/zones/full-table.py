"""Small nodes have nearly as many leases as they take. CONTROL=1 sends a third.
full-table.py retire: their source is retired.
full-table.py import: they are the history in one import.
full-table.py listing: they wait for another source, which returns with a large listing."""

from crig import *

COUNT = 10000


def address(i: int) -> str:
    return f"10.{16 + (i >> 16)}.{i >> 8 & 255}.{i & 255}"


def limited(how: str) -> str:
    program = write("limited", f'#!/bin/sh\n{how}\nexec {LEASEMAP} "$@"\n')
    os.chmod(program, 0o755)
    return program


def fill(node: Node, rounds: int, header: dict[str, object], fresh: bool) -> int:
    """Sends leases, of fresh addresses or the same ones, until they are refused. Gives the last status."""
    for n in range(rounds // (3 if CONTROL else 1)):
        t = time.time()
        events = [acquire(t, address(fresh * (n + 1) * COUNT + i), f"s{n}", until_released=True) for i in range(COUNT)]
        code, answer = node.post("/v1/leases", {"complete_before": stamp(t), "events": events, **header}, limit=5)
        if code != 200:
            say("refused after", n * COUNT, answer)
            break
    return code


def retire() -> str | bool:
    ns = cluster(*FAST, program=limited(f"ulimit -d {600 << 10}"))
    fleet(ns[0])
    fill(ns[0], 110, {"source": "big"}, True)
    ns[0].cli("sources", "retire", "big", "--kind", "leases", check=False)
    time.sleep(20)
    return any(n.process.poll() is not None for n in ns) and "retiring the source has killed a node"


def history() -> str | bool:
    a, first = cluster(*FAST, program=limited("export GOMEMLIMIT=200MiB"))[0], window() - 36000
    rows = (f"acquire,{stamp(first + 60 * n)},{address(i)},w{n}-{i},s{n}\n" for n in range(21 if CONTROL else 63) for i in range(COUNT))
    done = a.cli("import", write("leases.csv", "kind,time,address,workload,service\n" + "".join(rows)), check=False)
    return done.returncode != 0 and done.text[-400:]


def listing() -> str | bool:
    a, away = cluster(*FAST, program=limited(f"ulimit -d {600 << 10}"))[0], time.time() - 20
    a.leases(away, source="agent", run="1")
    fill(a, 110, {"source": "sched"}, False)
    a.leases(None, source="agent", run="2", fresh=True)
    code = fill(a, 75, {"source": "agent", "run": "2", "complete_before": stamp(away)}, True)
    return code != 200 and f"the listing that settling waits for gets {code}"


main({"retire": retire, "import": history, "listing": listing}[MODE])
