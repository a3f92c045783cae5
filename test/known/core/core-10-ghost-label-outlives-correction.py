#!/usr/bin/env python3
"""core-10: a real new caller is labelled a ghost, by evidence whose flows a late lease has already moved away.
CONTROL=1 leaves the old address unused."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import datetime, timezone
from typing import Any

LEASEMAP: str = os.environ["LEASEMAP"]
PORT: int = int(os.environ.get("PORT", "10000"))
CONTROL: bool = os.environ.get("CONTROL") == "1"
DIR: str = tempfile.mkdtemp(prefix="core-")
NODES: dict[int, subprocess.Popen[bytes]] = {}


def ts(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def secs(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def command(i: int, size: int, flags: tuple[str, ...]) -> list[str]:
    peers = ",".join(f"127.0.0.1:{PORT + 100 + n}" for n in range(size))
    return [
        LEASEMAP,
        "serve",
        "--name",
        f"n{i}",
        "--data",
        f"{DIR}/n{i}",
        "--listen",
        f"127.0.0.1:{PORT + i}",
        "--peer-listen",
        f"127.0.0.1:{PORT + 100 + i}",
        "--peers",
        peers,
        *(["--create"] if i < size else []),
        *flags,
    ]


def start(i: int, *flags: str, size: int = 3) -> None:
    with open(f"{DIR}/n{i}.log", "ab") as log:
        NODES[i] = subprocess.Popen(command(i, size, flags), stdout=log, stderr=log)


def stop(i: int, sig: int = signal.SIGKILL) -> None:
    NODES[i].send_signal(sig)
    NODES.pop(i).wait()


def once(path: str, body: Any = None, node: int = 0, timeout: float = 8) -> tuple[int, Any]:
    """Returns the status, or 0 if there was no answer, and the body."""
    data = None if body is None else json.dumps(body).encode()
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}{path}", data, timeout) as reply:
            status, text = reply.status, reply.read()
    except urllib.error.HTTPError as e:
        status, text = e.code, e.read()
    except OSError as e:
        return 0, str(e)
    try:
        return status, json.loads(text)
    except ValueError:
        return status, text


def call(path: str, body: Any = None, node: int = 0) -> Any:
    for _ in range(100):
        status, answer = once(path, body, node)
        if status in (200, 202):
            return answer
        if status not in (0, 429, 503):
            break
        time.sleep(0.2)
    raise RuntimeError((path, status, answer))


def until(test: Callable[[], Any], seconds: float) -> bool:
    end = time.time() + seconds
    while time.time() < end:
        if test():
            return True
        time.sleep(0.2)
    return False


def healthy() -> bool:
    return all(s == 200 and a["healthy"] for s, a in (once("/v1/status", node=i) for i in NODES))


def acquire(t: float, address: str, service: str, **more: Any) -> dict[str, Any]:
    return {"kind": "acquire", "time": ts(t), "address": address, "workload": f"{service}@{address}", "service": service, **more}


def flow(t: float, src: str, dst: str, port: int = 80, **more: Any) -> dict[str, Any]:
    return {"time": ts(t), "src": f"{src}:40000", "dst": f"{dst}:{port}", **more}


def main(test: Callable[[], bool]) -> None:
    try:
        code = 1 if test() else 0
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for i in list(NODES):
            stop(i)
        shutil.rmtree(DIR, ignore_errors=True)
    print(["OK", "BUG", "CAN'T TELL"][code])
    sys.exit(code)


def test() -> bool:
    for i in range(3):
        start(i)
    assert until(healthy, 30)
    # Services of five pods. cart calls d0 to d2, and search calls checkout and d3 to d9.
    names = ["cart", "search", "checkout", "other"] + [f"d{i}" for i in range(10)]
    pods = {s: [f"10.0.{i}.{n}" for n in range(5)] for i, s in enumerate(names)}
    calls = {"cart": ["d0", "d1", "d2"], "search": ["checkout"] + names[7:], "other": ["checkout"] + names[4:]}
    began = time.time() - 240
    call("/v1/leases", {"source": "sched", "events": [acquire(began - 600, a, s) for s in names for a in pods[s]], "complete_before": ts(began)})
    seq = [0]

    def send(t: float, until_t: float, more: list[dict[str, Any]]) -> None:
        seq[0] += 1
        usual = [flow(random.uniform(t, until_t), a, random.choice(pods[d])) for s in calls for a in pods[s] for d in calls[s] for _ in range(2)]
        call("/v1/flows", {"source": "probe", "run": "r", "seq": seq[0], "flows": usual + more, "complete_before": ts(t)})

    def live(seconds: int, more: Callable[[float], list[dict[str, Any]]] = lambda t: []) -> None:
        for _ in range(2 * seconds):
            t = time.time()
            time.sleep(0.5)
            send(t, t + 0.5, more(t))
            call("/v1/leases", {"source": "sched", "events": [], "complete_before": ts(t - 90)})

    def edge() -> tuple[int, str | None]:
        rows = call("/v1/edges?caller=cart&callee=checkout")["edges"]
        return (rows[0]["flows"], rows[0].get("likely")) if rows else (0, None)

    for half in range(480):
        send(began + half / 2, began + half / 2 + 0.5, [])
    live(105)  # Until the judge has notes on every open window.
    # cart rolls out a version that calls checkout as it starts. Its old pod's address goes to search. Both leases come 15 s late.
    changed, old, new = time.time(), pods["cart"].pop(), "10.0.0.99"
    pods["cart"].append(new)
    if not CONTROL:
        pods["search"].append(old)
    live(5, lambda t: [flow(t + 0.1, new, random.choice(pods["checkout"])) for _ in range(4)])
    live(10)
    before = edge()
    print("before the leases, cart > checkout has", before)
    assert CONTROL or before[1] == "ghost", "the ghost was never recognised"
    events = [acquire(changed, new, "cart"), {"kind": "release", "time": ts(changed), "address": old, "workload": f"cart@{old}"}]
    call("/v1/leases", {"source": "sched", "events": events + ([] if CONTROL else [acquire(changed, old, "search")])})
    live(30)
    flows, likely = edge()
    why = call("/v1/explain?caller=cart&callee=checkout&limit=100")
    sources = {s["flow"]["src"].split(":")[0] if "flow" in s else s["src"].split(":")[0] for s in why["samples"]}
    print(f"30 s after them it has {flows} flows, from {sources}, and likely={likely}")
    print("explain:", why["hint"]["summary"])
    print("blast:", json.dumps(call("/v1/blast?service=checkout")["ranked"])[:700])
    assert flows == 40 and sources == {new}
    return likely == "ghost"


main(test)
