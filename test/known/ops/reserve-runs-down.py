#!/usr/bin/env python3
"""ops-7: full disks wait for a lease source, and requests that bring settling no nearer must not use up the reserve.

With "ended", a source that has ended repeats its last heartbeat. With "rival", a second instance of the awaited source tries
once in 90 s. CONTROL=1 sends neither. It needs root, for three tmpfs, and takes up to 4 minutes.
"""

import contextlib
import glob
import http.client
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
from datetime import datetime, timezone
from typing import Any

PORT, CONTROL = int(os.environ["PORT"]), os.environ.get("CONTROL") == "1"
DIR = tempfile.mkdtemp()
DISKS = [f"{DIR}/n{n}" for n in range(3)]
PAST = datetime.fromtimestamp(time.time() - 600, timezone.utc).strftime("%Y-%m-%dT%H:%M:00Z")
MIB = 1 << 20
nodes: list[subprocess.Popen[bytes]] = []


def ask(n: int, path: str, body: Any = None) -> tuple[int, bytes]:
    c = http.client.HTTPConnection("127.0.0.1", PORT + n, timeout=8)
    try:
        c.request("POST" if body else "GET", path, json.dumps(body) if body else None)
        r = c.getresponse()
        return r.status, r.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        c.close()


def leases(body: dict[str, Any]) -> int:
    return ask(0, "/v1/leases", {"events": [], **body})[0]


def store(body: dict[str, Any]) -> None:
    for _ in range(300):
        if leases(body) == 200:
            return
        time.sleep(0.2)
    raise RuntimeError("no lease is taken")


def free(disk: str) -> int:
    return shutil.disk_usage(disk).free // MIB


def written() -> float:
    lines = ask(0, "/metrics")[1].decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith("leasemap_wal_written_bytes_total "))


def start() -> None:
    peers = [f"127.0.0.1:{PORT + 10 + n}" for n in range(3)]
    for n, disk in enumerate(DISKS):
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "leasemap-test", disk], check=True)
        args = ["--data", disk, "--name", f"n{n}", "--listen", f"127.0.0.1:{PORT + n}", "--peer-listen", peers[n]]
        command = [os.environ["LEASEMAP"], "serve", *args, "--peers", ",".join(peers)]
        nodes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "2"}))
    subprocess.run([os.environ["LEASEMAP"], "init", "--to", f"127.0.0.1:{PORT}"], capture_output=True, check=True)


def fill() -> None:
    """Flows that can't settle fill the disks. A file then stands in for the time in which an idle cluster writes 128 MiB more."""

    def address() -> str:
        return "[2001:" + ":".join(f"{random.getrandbits(16):x}" for _ in range(7)) + "]:80"

    flows = [{"time": PAST, "src": address(), "dst": address()} for _ in range(40000)]
    for k in range(900):
        code = ask(k % 3, "/v1/flows", {"source": f"p{k % 9}", "run": "r", "seq": 1 + k // 9, "flows": flows})[0]
        if code == 429 and max(map(free, DISKS)) < 290:
            break
    for _ in range(15):
        for disk in DISKS:
            with open(f"{disk}/other", "ab") as f:
                f.write(bytes(max(0, free(disk) - 124) * MIB))
        time.sleep(1)


def files(pattern: str) -> dict[str, int]:
    """The sizes of some files of the first node. Spares are free room."""
    sizes = {}
    for name in glob.glob(f"{DISKS[0]}/store-*/{pattern}", recursive=True):
        with contextlib.suppress(FileNotFoundError):
            sizes[name] = 0 if name.endswith(".spare") else os.path.getsize(name)
    return sizes


def go_round(heartbeat: dict[str, Any], requests: int) -> tuple[int, str]:
    """Has control's log go round, and returns the least that the store then takes, and the log's newest file."""
    for _ in range(requests):
        leases(heartbeat)
    least = []
    for _ in range(16):
        least.append(sum(files("**/*").values()))
        time.sleep(0.25)
    return min(least), max(files("wal/*.wal"))


def test(mode: str) -> bool:
    holder, job = {"source": "scheduler", "instance": "one"}, {"source": "job", "run": "r", "complete_before": PAST}
    start()
    store({**holder, "complete_before": PAST})
    store({**job, "last": True})
    fill()
    time.sleep(40)  # The flow logs come to rest.
    size, newest = go_round(holder, 10000)
    before, had = written(), list(map(free, DISKS))
    for k in range(10000 if mode == "ended" else 100):
        if mode == "rival":
            leases(holder)
            time.sleep(1)
        if not CONTROL and (mode == "ended" or k % 90 == 2):
            leases(job if mode == "ended" else {**holder, "instance": "two"})
    later_size, later_newest = go_round(holder, 1500)
    # If no segment was finished, none was freed, and so all that was written takes room.
    used = (later_size - size if later_newest != newest else written() - before) / MIB
    print(f"{used:.1f} MiB of the reserve were used, and the free MiB went from {had} to {list(map(free, DISKS))}")
    return used > 0.5


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
outcome = 2
try:
    outcome = int(test(sys.argv[1]))
except Exception:
    traceback.print_exc()
finally:
    for node in nodes:
        node.kill()
        node.wait()
    for mounted in filter(os.path.ismount, DISKS):
        subprocess.run(["umount", mounted], check=False)
    shutil.rmtree(DIR, ignore_errors=True)
sys.exit(outcome)
