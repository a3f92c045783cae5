#!/usr/bin/env python3
"""A lease sender's first request waits at a paused node, and the sender is given up. Its successor, run B, works through another node.
The node wakes, and later B ends with `last`, repeating its statement as the Go client's Close does. CONTROL=1 leaves the pause out."""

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


def wake(held: Any) -> None:
    kill(2, signal.SIGCONT)
    if isinstance(held, socket.socket):
        held.settimeout(20)
        answer = held.recv(4096)
        if not answer.startswith(b"HTTP/1.1 200"):
            raise RuntimeError(f"the woken node did not take the request: {answer[-200:]!r}")


def main() -> int:
    up("--close-delay", "3s")
    t = time.time()
    call("/v1/leases", {"source": "other", "events": [acquire(t - 60, "10.0.0.9", "db")]})
    first = {"source": "s", "run": "A", "complete_before": iso(t), "clock": iso(t), "events": [acquire(t, "10.0.0.1", "a")]}
    if CONTROL:
        held = call("/v1/leases", first, 2)
    else:
        kill(2, signal.SIGSTOP)
        held = post_unanswered(2, "/v1/leases", first)
    time.sleep(4)
    call("/v1/leases", first | {"run": "B", "complete_before": iso(time.time()), "clock": iso(time.time())})
    wake(held)
    for _ in range(8):
        time.sleep(1)
        stated = iso(time.time())
        call("/v1/leases", {"source": "s", "run": "B", "complete_before": stated, "clock": stated})
    for _ in range(2):
        call("/v1/leases", {"source": "s", "run": "B", "complete_before": stated, "clock": iso(time.time()), "last": True})
    every_second(probe)
    every_second(lambda i: call("/v1/leases", {"source": "other", "complete_before": iso(time.time())}))
    time.sleep(45)
    behind = time.time() - mark("settled_before")
    print(f"45 s after B's last: {source('s')['state']}; settled_before is {behind:.0f} s behind")
    return int(source("s")["state"] != "ended" and behind > 40)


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
