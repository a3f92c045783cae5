#!/usr/bin/env python3
"""core-1: a node whose machine was suspended runs on an old cluster clock as it resumes.
PAUSE=65 (default) shows 422 and old answers called fresh; PAUSE=3 shows false clock_skew notices.
CONTROL=1 pauses it as long, with its clocks running. Needs x86-64 Linux and write access to /proc/CHILD/mem."""

import ctypes
import json
import os
import shutil
import signal
import struct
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
    pause = float(os.environ.get("PAUSE", "65"))
    for i in range(3):
        start(i)
    assert until(healthy, 30)
    call("/v1/leases", {"source": "sched", "events": [acquire(time.time() - 60, f"10.0.0.{i}", s) for i, s in enumerate(["cart", "checkout"])]})
    time.sleep(3)
    NODES[2].send_signal(signal.SIGSTOP)
    stopped = time.time()
    seq = 0
    while time.time() < stopped + pause:
        seq, t = seq + 1, time.time()
        call("/v1/flows", {"source": "steady", "run": "r", "seq": seq, "flows": [flow(t, "10.0.0.0", "10.0.0.1")], "complete_before": ts(t)})
        time.sleep(0.5)
    if not CONTROL:  # A suspended machine's clocks stand still with it.
        set_clock(NODES[2].pid, stopped + 0.1 - time.time(), monotonic=True)
    NODES[2].send_signal(signal.SIGCONT)
    resumed = time.time()
    refused: list[str] = []
    fresh: list[str] = []

    def send(name: str) -> None:
        for seq in range(1, 21):
            t = time.time()
            status, answer = once("/v1/flows", {"source": name, "run": "r", "seq": seq, "clock": ts(t), "flows": [flow(t, "10.0.0.0", "10.0.0.1")]}, 2)
            if status == 422:
                refused.append(f"{t - resumed:.2f} s after it resumed, flows: {answer}")
            time.sleep(0.1)

    def lease() -> None:
        for _ in range(20):
            t = time.time()
            status, answer = once("/v1/leases", {"source": "sched", "clock": ts(t), "events": [acquire(t, "10.0.0.9", "job")]}, 2)
            if status == 422:
                refused.append(f"{t - resumed:.2f} s after it resumed, leases: {answer}")
            time.sleep(0.1)

    def ask() -> None:
        for _ in range(20):
            t = time.time()
            status, a = once("/v1/edges?callee=checkout", node=2)
            if status == 200 and not a["stale"] and secs(a["as_of"]) < t - 5.5:
                fresh.append(f"{t - resumed:.2f} s after it resumed: stale=false, as_of is {t - secs(a['as_of']):.0f} s old, {a['flows']} of {seq} flows")
            time.sleep(0.1)

    threads = [threading.Thread(target=f) for f in [lease, ask]] + [threading.Thread(target=send, args=(f"probe-{i}",)) for i in range(6)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    time.sleep(2)
    skew = [w["message"] for w in call("/v1/edges")["warnings"] if w["code"] == "clock_skew"]
    print(len(refused), "requests with the right time got 422", refused[-1:])
    print(len(fresh), "old answers were called fresh", fresh[-1:])
    print("notices about senders whose clocks are right:", skew)
    return bool(refused or fresh or skew)


main(test)
