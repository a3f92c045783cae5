#!/usr/bin/env python3
"""groups-4: while a drained node is stopped, a probe that dies around any other node's restart holds finality for an hour.

Four nodes, `silence` 30 s. n3 is drained and stopped. Later a probe dies, and 3 s after that n1 is stopped for 10 s.
The probe should be passed over 30 s after n1's return. CONTROL=1 leaves the drained n3 running. About 3 minutes.
"""

from __future__ import annotations

import http.client
import json
import os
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

CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("PORT", "10000"))
BEGAN = time.time()
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def say(*words: object) -> None:
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def sh(line: str) -> None:
    subprocess.run(["sh", "-ec", line], check=True)


def iso(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).isoformat()


def unix(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def until(what: str, seconds: float, test: Callable[[], Any]) -> None:
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            raise RuntimeError(f"gave up waiting for {what}")
        time.sleep(0.2)


class Cluster:
    """Each node has a network namespace. This process's own, which has no way out, routes between them."""

    def __init__(self, folder: str, size: int, flags: str) -> None:
        self.folder, self.size, self.flags = folder, size, flags.split()
        self.procs: dict[int, subprocess.Popen[bytes]] = {}
        self.made: set[int] = set()
        sh("mount -t tmpfs none /run; ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for i in range(size):
            self.start(i)
        subprocess.run([os.environ["LEASEMAP"], "init", "--to", f"{self.ip(0)}:{PORT}"], capture_output=True, check=True)
        self.await_health()

    def ip(self, i: int) -> str:
        return f"10.98.{i}.2"

    def start(self, i: int, *more: str) -> None:
        if i not in self.made:
            self.made.add(i)
            if not os.path.exists(f"{self.folder}/n{i}"):
                sh(f"mkdir {self.folder}/n{i}; mount -t tmpfs -o size=2g none {self.folder}/n{i}")
            sh(f"""ip netns add n{i}; ip link add name n{i} type veth peer name eth0 netns n{i}
                ip addr add 10.98.{i}.1/24 dev n{i}; ip link set n{i} up; ip -n n{i} addr add {self.ip(i)}/24 dev eth0
                ip -n n{i} link set eth0 up; ip -n n{i} link set lo up; ip -n n{i} route add default via 10.98.{i}.1""")
        peers = ",".join(f"{self.ip(j)}:{PORT + 1}" for j in range(self.size))
        args = [
            "ip",
            "netns",
            "exec",
            f"n{i}",
            os.environ["LEASEMAP"],
            "serve",
            "--insecure",
            "--name",
            f"n{i}",
            "--data",
            f"{self.folder}/n{i}/data",
            "--listen",
            f"{self.ip(i)}:{PORT}",
            "--peer-listen",
            f"{self.ip(i)}:{PORT + 1}",
            "--peers",
            peers,
            *self.flags,
            *more,
        ]
        with open(f"{self.folder}/n{i}.log", "ab") as log:
            self.procs[i] = subprocess.Popen(args, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2"})

    def stop(self, i: int, how: signal.Signals = signal.SIGKILL) -> None:
        self.procs[i].send_signal(how)
        self.procs.pop(i).wait()

    def cut(self, side: list[int]) -> None:
        for a in side:
            for b in self.made - set(side):
                sh(f"ip rule add pref 100 from {self.ip(a)} to {self.ip(b)} blackhole 2>/dev/null || ip rule list from {self.ip(a)} | grep -q blackhole")
                sh(f"ip rule add pref 100 from {self.ip(b)} to {self.ip(a)} blackhole 2>/dev/null || ip rule list from {self.ip(a)} | grep -q blackhole")

    def mend(self) -> None:
        sh("while ip rule del pref 100 2>/dev/null; do :; done")

    def call(self, i: int, path: str, body: Any = None, timeout: float = 6) -> tuple[int, Any]:
        data = None if body is None else json.dumps(body).encode()
        try:
            with HTTP.open(f"http://{self.ip(i)}:{PORT}{path}", data, timeout) as reply:
                return reply.status, json.load(reply) if path.startswith("/v1") else {}
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.loads(refusal.read() or "{}")
        except (OSError, http.client.HTTPException):
            return 0, {}

    def status(self, i: int) -> Any:
        return self.call(i, "/v1/status")[1]

    def final(self, i: int) -> float:
        return unix(self.status(i).get("final_before", iso(0)))

    def await_health(self, seconds: float = 90) -> None:
        until("health", seconds, lambda: all(self.status(i).get("healthy") for i in self.procs))

    def command(self, i: int, *args: str, timeout: float = 90) -> subprocess.CompletedProcess[str]:
        env = {**os.environ, "LEASEMAP_TO": f"{self.ip(i)}:{PORT}"}
        return subprocess.run([os.environ["LEASEMAP"], *args], env=env, capture_output=True, text=True, timeout=timeout)


def scheduler(c: Cluster, nodes: list[int]) -> None:
    """Leases 10.0.0.1 to web, .2 to checkout and .3 to cart, and then states its progress each second."""
    events = [
        {"kind": "acquire", "time": iso(time.time() - 60), "address": f"10.0.0.{n + 1}", "workload": name, "service": name}
        for n, name in enumerate(["web", "checkout", "cart"])
    ]

    def run() -> None:
        for turn in range(3600):
            if c.call(nodes[turn % len(nodes)], "/v1/leases", {"source": "sched", "events": events, "complete_before": iso(time.time())})[0] == 200:
                events.clear()
            time.sleep(1)

    threading.Thread(target=run, daemon=True).start()


class Probe:
    """Sees `size` calls to checkout each second. It sends its batches in order, and each until it has a fate."""

    def __init__(self, c: Cluster, name: str, nodes: list[int], src: int = 1, retry: float = 1, size: int = 1) -> None:
        self.c, self.name, self.nodes, self.src, self.retry, self.size = c, name, nodes, src, retry, size
        self.since = time.time()
        self.saved: list[float] = []
        self.late: list[float] = []
        self.refusals, self.dead = 0, False
        self.codes: dict[int, int] = {}
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        for seq in range(1, 3600):
            t = self.since + seq
            time.sleep(max(0, t - time.time()))
            if self.dead:
                return
            batch = {
                "source": self.name,
                "run": "r",
                "seq": seq,
                "complete_before": iso(t),
                "watching_since": iso(self.since),
                "flows": [{"time": iso(t - 0.5 + n / 9973), "src": f"10.0.0.{self.src}:{4000 + n}", "dst": "10.0.0.2:80"} for n in range(self.size)],
            }
            for _ in range(3600):
                code = self.c.call(self.nodes[self.refusals % len(self.nodes)], "/v1/flows", batch)[0]
                if code in (200, 202):
                    (self.saved if code == 200 else self.late).append(t - 0.5)
                    break
                self.refusals += 1
                self.codes[code] = self.codes.get(code, 0) + 1
                time.sleep(self.retry)

    def caught_up(self) -> bool:
        return max(self.saved + self.late, default=0) > time.time() - 3


def run(test: Callable[[str], bool]) -> None:
    """Runs the test in namespaces of its own, so that no node or route outlives it."""
    if os.getpid() != 1:
        folder = tempfile.mkdtemp()
        try:
            code = subprocess.run(
                ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, sys.argv[0], folder]
            ).returncode
        finally:
            if os.environ.get("KEEP"):
                print("kept", folder)
            else:
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    try:
        shown = test(sys.argv[1])
        print("BUG: it showed" if shown else "OK: no bug", flush=True)
        os._exit(11 if shown else 10)
    except Exception:
        traceback.print_exc()
        os._exit(2)


def test(folder: str) -> bool:
    c = Cluster(folder, 4, "--close-delay 3s --silence 30s --outage-pause 10s")
    scheduler(c, [0, 2])
    old = Probe(c, "old", [0, 2])
    dying = Probe(c, "dying", [0, 2], src=3)
    until("a final window", 120, lambda: c.final(0) > old.since - 10)
    say(c.command(0, "nodes", "drain", "n3").stdout.strip().splitlines()[-1])
    if not CONTROL:
        c.stop(3, signal.SIGTERM)
    time.sleep(25)
    dying.dead, died = True, time.time()
    time.sleep(3)
    c.stop(1, signal.SIGTERM)
    time.sleep(10)
    c.start(1)
    until("n1", 30, lambda: c.call(1, "/readyz")[0] == 200)
    back = time.time()
    while time.time() < back + 130 and c.final(0) < died + 10:
        time.sleep(1)
    say(round(time.time() - back), "s after n1's return, final_before is", round(c.final(0) - died), "s after the probe died; healthy:", c.status(0)["healthy"])
    return c.final(0) < died + 10


run(test)
