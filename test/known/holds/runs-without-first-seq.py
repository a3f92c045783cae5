#!/usr/bin/env python3
"""A sender with no `watching_since` and no stated progress starts a new run every 8 s (`silence` is 20 s), and each run's first batch is
refused with 422 for a stray flow. The missing seqs should be passed over. Does finality move? CONTROL=1 leaves the strays out."""

import datetime
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from typing import Any

BIN, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", 10000)), os.environ.get("CONTROL") == "1"
D = tempfile.mkdtemp()
TO = ",".join(f"127.0.0.1:{PORT + i}" for i in range(3))
STOP = threading.Event()
CHILDREN: list[subprocess.Popen[bytes]] = []


def iso(t: float) -> str:
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).isoformat().replace("+00:00", "Z")


def secs(s: str | None) -> float:
    return datetime.datetime.fromisoformat(s.replace("Z", "+00:00")).timestamp() if s else 0.0


def call(path: str, body: Any = None, node: int = 0, timeout: float = 10) -> Any:
    if path == "/v1/leases":
        body = {"events": []} | body
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}{path}", json.dumps(body).encode() if body else None, timeout=timeout) as r:
        return json.load(r)


def up(*flags: str) -> None:
    subprocess.run([BIN, "up", "--dir", D + "/c", "--port", str(PORT), *flags], check=True, capture_output=True, timeout=120)


def cli(*args: str) -> str:
    p = subprocess.run([BIN, *args, "--to", TO], capture_output=True, text=True, timeout=100)
    return p.stdout + p.stderr


def kill(node: int, sig: int) -> None:
    os.kill(int(open(f"{D}/c/node-{node}/pid").read().split()[0]), sig)


def source(name: str) -> Any:
    return next((s for s in call("/v1/sources")["sources"] if s["name"] == name), {})


def mark(name: str) -> float:
    return secs(call("/v1/edges?limit=1").get(name))


def acquire(t: float, address: str, service: str) -> dict[str, Any]:
    return {"kind": "acquire", "time": iso(t), "address": address, "workload": service + "-1", "service": service}


def every_second(step: Any) -> None:
    def loop() -> None:
        for i in range(1, 900):
            try:
                step(i)
            except OSError:
                pass
            if STOP.wait(1):
                return

    threading.Thread(target=loop, daemon=True).start()


def probe(i: int) -> None:
    """A sound probe: one flow from 10.0.0.1 to 10.0.0.9, and prompt progress."""
    t = time.time()
    call("/v1/flows", {"source": "p", "run": "r", "seq": i, "complete_before": iso(t), "flows": [{"time": iso(t), "src": "10.0.0.1:5", "dst": "10.0.0.9:80"}]})


def post_unanswered(node: int, path: str, body: Any) -> socket.socket:
    """Sends a request to a paused node, whose kernel keeps it."""
    s, data = socket.create_connection(("127.0.0.1", PORT + node)), json.dumps({"events": []} | body).encode()
    s.sendall(f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1:{PORT + node}\r\nContent-Length: {len(data)}\r\n\r\n".encode() + data)
    return s


def job(i: int) -> None:
    seq = i % 8 + 1
    t = 1e9 if seq == 1 and not CONTROL else time.time()
    call("/v1/flows", {"source": "job", "run": f"r{i // 8}", "seq": seq, "flows": [{"time": iso(t), "src": "10.0.0.2:5", "dst": "10.0.0.9:80"}]})


def main() -> int:
    up("--close-delay", "3s", "--slack", "5s", "--silence", "20s", "--mass-silence", "40s", "--outage-pause", "5s")
    call("/v1/leases", {"source": "s", "events": [acquire(time.time() - 90, f"10.0.0.{i}", f"s{i}") for i in (1, 2, 9)]})
    every_second(probe)
    every_second(lambda i: call("/v1/leases", {"source": "s", "complete_before": iso(time.time())}))
    time.sleep(8)
    every_second(lambda i: job(i - 1))
    time.sleep(90)
    behind = time.time() - mark("final_before")
    print(f"after 90 s final_before is {behind:.0f} s behind;", source("job"))
    return int(behind > 80)


try:
    rc = main()
except Exception as e:
    print("HARNESS", repr(e))
    rc = 2
finally:
    STOP.set()
    for child in CHILDREN:
        child.kill()
    for n in range(3):
        try:
            kill(n, signal.SIGCONT)
        except (OSError, ValueError, IndexError):
            pass
    subprocess.run([BIN, "down", "--dir", D + "/c"], capture_output=True)
    shutil.rmtree(D, ignore_errors=True)
print({0: "OK", 1: "BUG", 2: "UNKNOWN"}[rc])
sys.exit(rc)
