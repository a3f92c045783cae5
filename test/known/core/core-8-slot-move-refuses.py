#!/usr/bin/env python3
"""core-8: a healthy cluster answers 429 when it moves slots. CONTROL=1 has no hot probe, so no slot moves."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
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
    time.sleep(5)
    end = time.time() + 90
    refused: list[str] = []
    saved = [0]

    def probe(name: str, node: int, gap: float) -> None:
        seq = 0
        while time.time() < end and len(refused) < 3:
            seq, t = seq + 1, time.time()
            busy = name == "gateway" and not CONTROL
            size = 60000 if busy else 1
            body = {"source": name, "run": "r", "seq": seq, "flows": [flow(t, "10.0.0.1", "10.0.0.2")] * size, "complete_before": ts(t)}
            try:
                with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}/v1/flows", json.dumps(body).encode(), 8) as reply:
                    status, answer = reply.status, reply.read()
                    if any("forwarded" in key.lower() for key in reply.headers):  # Like the Go client, it looks for its log's leader.
                        node = (node + 1) % 3
            except urllib.error.HTTPError as e:
                status, answer = e.code, e.read()
            if status == 200:
                saved[0] += 1
            else:
                refused.append(f"{ts(t)} {status} {answer}")
                call("/v1/flows", body, node)
            time.sleep(max(0.0, t + gap * random.uniform(0.5, 1.5) - time.time()))

    threads = [threading.Thread(target=probe, args=(f"probe-{i}", i % 3, 0.25)) for i in range(150)]
    threads.append(threading.Thread(target=probe, args=("gateway", 0, 0.5)))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    logged = [json.loads(line) for i in range(3) for line in open(f"{DIR}/n{i}.log")]
    print("slot moves at", [e["time"] for e in logged if e["msg"].startswith("moving slots")])
    print("leads lost at", [e["time"] for e in logged if e["msg"] == "no longer leading" and secs(e["time"]) > end - 90])
    print(f"{saved[0]} batches saved at once, and {len(refused)} refused", *refused[:8], sep="\n")
    assert healthy() and all(" 429 " in r for r in refused)
    return bool(refused)


main(test)
