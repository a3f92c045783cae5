"""Small nodes have as many leases as they take, and their source is retired. CONTROL=1 sends a third."""

from crig import *

COUNT = 10000


def address(i: int) -> str:
    return f"10.{16 + (i >> 16)}.{i >> 8 & 255}.{i & 255}"


def limited(how: str) -> str:
    program = write("limited", f'#!/bin/sh\n{how}\nexec {LEASEMAP} "$@"\n')
    os.chmod(program, 0o755)
    return program


def fill(node: Node, rounds: int, header: dict[str, object]) -> None:
    """Sends leases, of fresh addresses, until they are refused."""
    for n in range(rounds // (3 if CONTROL else 1)):
        t = time.time()
        events = [acquire(t, address((n + 1) * COUNT + i), f"s{n}", until_released=True) for i in range(COUNT)]
        code, answer = node.post("/v1/leases", {"complete_before": stamp(t), "events": events, **header}, limit=5)
        if code != 200:
            say("refused after", n * COUNT, answer)
            break


def retire() -> str | bool:
    ns = cluster(*FAST, program=limited(f"ulimit -d {600 << 10}"))
    fleet(ns[0])
    fill(ns[0], 110, {"source": "big"})
    ns[0].cli("sources", "retire", "big", "--kind", "leases", check=False)
    time.sleep(20)
    return any(n.process.poll() is not None for n in ns) and "retiring the source has killed a node"


main(retire)
