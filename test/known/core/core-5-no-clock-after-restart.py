#!/usr/bin/env python3
"""core-5: with one node long dead and one clock 5 s off, the two live nodes refuse all writes after a restart. CONTROL=1: the clock is right."""

import ctypes
import json
import os
import shutil
import signal
import struct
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


def set_clock(pid: int, offset: float, monotonic: bool = False) -> None:
    """Gives one of our own stopped processes a wrong wall clock, as Chaos Mesh's TimeChaos does: its private
    copy of the kernel's vDSO adds an offset to CLOCK_REALTIME, and to
    CLOCK_MONOTONIC if asked. The program and the host's clock are untouched. x86-64 only."""
    with open(f"/proc/{pid}/maps") as maps:
        low, high = (int(x, 16) for x in next(m for m in maps if "[vdso]" in m).split()[0].split("-"))
    own = ctypes.CDLL("linux-vdso.so.1")
    with open("/proc/self/maps") as maps:
        own_low = int(next(m for m in maps if "[vdso]" in m).split("-")[0], 16)
    entry = low + (ctypes.cast(own["__vdso_clock_gettime"], ctypes.c_void_p).value or 0) - own_low
    shim = (
        bytes.fromhex("b8e4000000 0f05 85ff 752b 48690600ca9a3b 48034608 48b9")
        + struct.pack("<q", int(offset * 1e9))
        + bytes.fromhex("4801c8 31d2 b900ca9a3b 48f7f1 488906 48895608 31c0 c3")
    )
    if monotonic:
        shim = shim.replace(bytes.fromhex("85ff752b"), bytes.fromhex("90909090"), 1)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as mem:
        mem.seek(high - 64)
        mem.write(shim)
        mem.seek(entry)
        mem.write(b"\xe9" + struct.pack("<i", high - 64 - entry - 5))


def start_with_clock(i: int, offset: float, *flags: str, size: int = 3) -> None:
    libc = ctypes.CDLL(None)
    with open(f"{DIR}/n{i}.log", "ab") as log:  # PTRACE_TRACEME stops it at exec, before its first instruction.
        NODES[i] = subprocess.Popen(command(i, size, flags), stdout=log, stderr=log, preexec_fn=lambda: libc.ptrace(0, 0, 0, 0))
    os.waitpid(NODES[i].pid, 0)
    set_clock(NODES[i].pid, offset)
    libc.ptrace(17, NODES[i].pid, 0, 0)  # PTRACE_DETACH


def test() -> bool:
    offset = 0.0 if CONTROL else float(os.environ.get("OFFSET", "5"))
    start(0)
    start(1)
    start_with_clock(2, offset)
    assert until(healthy, 30)
    stop(0)
    time.sleep(15)
    call("/v1/leases", {"source": "sched", "events": [], "complete_before": ts(time.time())}, 1)
    stop(1, signal.SIGTERM)
    stop(2, signal.SIGTERM)
    start(1)
    start_with_clock(2, offset)

    def ok() -> bool:
        return once("/v1/flows", {"source": "p", "run": "r", "seq": 0, "flows": [], "complete_before": ts(time.time())}, 1)[0] == 200

    good = until(ok, 45)
    for i in (1, 2):
        s = once("/v1/status", node=i)[1]
        print(i, s["healthy"], s["problems"], once("/readyz", node=i), once("/v1/leases", {"source": "sched", "events": []}, i))
    return not good


main(test)
