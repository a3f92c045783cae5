#!/usr/bin/env python3
"""members-3: a node that was upgraded too early greets itself through --peers, and can't go back to 0.4.0 ($LEASEMAP_OLD).
CONTROL=1 spells its --peers entry as it advertises it. About 15 s."""

import datetime
import http.client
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
from typing import Any, Callable

BIN: str = os.environ["LEASEMAP"]
PORT: int = int(os.environ.get("PORT", "14000"))
CONTROL: bool = os.environ.get("CONTROL") == "1"
T0: float = time.time()


def say(*words: object) -> None:
    print(f"{time.time() - T0:6.1f}", *words, flush=True)


def stamp() -> str:
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


class Cluster:
    """Nodes n0, n1, ... A node in slot s has the client port PORT+s and the peer port PORT+40+s."""

    def __init__(self) -> None:
        self.dir = tempfile.mkdtemp()
        self.bin = BIN
        self.procs: dict[int, subprocess.Popen[bytes]] = {}
        self.slot: dict[int, int] = {}
        self.zone: dict[int, str] = {}
        self.flags: list[str] = []
        self.done = threading.Event()
        self.quit = threading.Event()
        self.writers: list[threading.Thread] = []
        self.acked: dict[int, int] = {}
        self.leased: list[str] = []
        self.last: dict[int, float] = {}

    def addr(self, i: int) -> str:
        return f"127.0.0.1:{PORT + self.slot.setdefault(i, i)}"

    def peer(self, i: int) -> str:
        return f"127.0.0.1:{PORT + 40 + self.slot.setdefault(i, i)}"

    def start(self, i: int, peers: list[int], *more: str) -> None:
        args = [self.bin, "serve", "--data", f"{self.dir}/n{i}", "--name", f"n{i}", "--listen", self.addr(i), "--peer-listen", self.peer(i)]
        args += ["--zone", self.zone.get(i, ""), *self.flags, *more]
        if peers:
            args += ["--peers", ",".join(map(self.peer, peers))]
        with open(f"{self.dir}/n{i}.log", "ab") as log:
            self.procs[i] = subprocess.Popen(args, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2"})

    def found(self, n: int) -> None:
        for i in range(n):
            self.start(i, list(range(n)), "--create")
        self.need(self.healthy, 60, "the cluster did not form")

    def stop(self, *nodes: int, sig: int = signal.SIGKILL) -> None:
        for i in nodes:
            self.procs[i].send_signal(sig)
        for i in nodes:
            self.procs.pop(i).wait(30)

    def wipe(self, i: int) -> None:
        shutil.rmtree(f"{self.dir}/n{i}")

    def call(self, i: int, path: str, body: object = None, timeout: float = 3) -> tuple[int, Any]:
        req = urllib.request.Request(f"http://{self.addr(i)}{path}", json.dumps(body).encode() if body else None)
        try:
            try:
                with urllib.request.urlopen(req, timeout=timeout) as r:
                    return r.status, json.load(r) if path.startswith("/v1") else {}
            except urllib.error.HTTPError as e:
                return e.code, json.load(e) if path.startswith("/v1") else {}
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}

    def status(self, i: int) -> Any:
        return self.call(i, "/v1/status")[1]

    def healthy(self) -> bool:
        return all(self.status(i).get("healthy") and self.call(i, "/readyz")[0] == 200 for i in list(self.procs))

    def cli(self, i: int, *args: str, timeout: float = 60) -> str:
        try:
            r = subprocess.run([self.bin, *args, "--to", self.addr(i)], capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as e:
            return f"TIMEOUT {e.stdout!r}"
        return f"exit {r.returncode}: {r.stdout}{r.stderr}"

    def wait(self, ok: Callable[[], object], seconds: float) -> bool:
        end = time.time() + seconds
        while not ok():
            if time.time() > end:
                return False
            time.sleep(0.3)
        return True

    def need(self, ok: Callable[[], object], seconds: float, why: str) -> None:
        if not self.wait(ok, seconds):
            self.show()
            raise RuntimeError(why)

    def show(self) -> None:
        for i in sorted(self.procs):
            s = self.status(i)
            say(f"n{i}", "exit", self.procs[i].poll(), "readyz", self.call(i, "/readyz")[0], "healthy", s.get("healthy"), str(s.get("problems", s))[:600])

    def load(self, probes: int = 6) -> None:
        """Starts a lease source (0) and probes, each of which repeats a request until it gets 200."""
        for w in range(probes + 1):
            self.writers.append(threading.Thread(target=self.write, args=(w,), daemon=True))
            self.writers[-1].start()

    def write(self, w: int) -> None:
        for seq in range(1, 20000):
            if self.done.wait(0.25):
                return
            t, ip = stamp(), f"10.1.{seq // 250}.{seq % 250}"
            body: dict[str, Any] = {"source": f"s{w}", "complete_before": t}
            if w:
                body |= {"run": "r", "seq": seq, "flows": [{"time": t, "src": f"10.0.0.{w}:5", "dst": "10.0.1.1:80"}] * 10}
            else:
                body["events"] = [{"kind": "acquire", "time": t, "address": ip, "workload": ip, "service": "a"}]
            while self.call(random.choice(list(self.procs) or [0]), "/v1/flows" if w else "/v1/leases", body)[0] not in (200, 202):
                if self.quit.wait(0.2):
                    return
            self.acked[w], self.last[w] = self.acked.get(w, 0) + (10 if w else 0), time.time()
            if not w:
                self.leased.append(ip)

    def writing(self, within: float = 3) -> bool:
        return all(time.time() - self.last.get(w, 0) < within for w in range(len(self.writers)))

    def exact(self) -> bool:
        """Ends the load, and compares each node's answers with what was acknowledged."""
        self.done.set()
        for t in self.writers:
            t.join(20)
        want = sum(self.acked.values())

        def totals() -> list[int]:
            answers = [self.call(i, "/v1/hops?since=1h")[1] for i in sorted(self.procs)]
            return [sum(h["flows"] for h in a.get("hops", []) + (a.get("late") or [])) for a in answers]

        ok = self.wait(lambda: set(totals()) == {want}, 20)
        lost = [ip for ip in self.leased if self.call(random.choice(list(self.procs)), f"/v1/whois?address={ip}")[1].get("workload") != ip]
        say("acknowledged", want, "counted", totals(), "leases", len(self.leased), "missing", len(lost))
        return ok and not lost


def run(test: Callable[[Cluster], bool]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    c, rc = Cluster(), 2
    try:
        rc = int(test(c))
    except Exception:
        traceback.print_exc()
    finally:
        c.done.set()
        c.quit.set()
        c.stop(*c.procs)
        if rc and os.environ.get("LOGS"):
            shutil.copytree(c.dir, os.environ["LOGS"], dirs_exist_ok=True, ignore=lambda _, names: [n for n in names if not n.endswith(".log")])
        shutil.rmtree(c.dir, ignore_errors=True)
    say(["OK", "BUG", "CAN'T TELL"][rc])
    sys.exit(rc)


BUILD = tempfile.TemporaryDirectory()
OLD: str = os.environ.get("LEASEMAP_OLD") or os.path.join(BUILD.name, "old")
if not os.path.exists(OLD):
    subprocess.run('git -C "$SRC" archive 66138be | tar -x && go build -o old ./cmd/leasemap', shell=True, check=True, cwd=BUILD.name)


def test(c: Cluster) -> bool:
    c.bin = OLD
    c.found(3)
    # A fourth node joins. Its --peers names all four, by host name; it advertises its address.
    names = ",".join(c.peer(i) if CONTROL else c.peer(i).replace("127.0.0.1", "localhost") for i in range(4))
    c.start(3, [], "--peers", names)
    c.need(c.healthy, 60, "n3 did not join")
    time.sleep(3)
    c.stop(3, sig=signal.SIGTERM)
    c.bin = BIN
    c.start(3, [], "--peers", names)
    c.need(lambda: "its own release" in str(c.status(3)), 20, "n3 does not name the other release")
    time.sleep(8)
    c.stop(3, sig=signal.SIGTERM)
    c.bin = OLD
    c.start(3, [], "--peers", names)
    if c.wait(lambda: c.procs[3].poll() is not None or c.healthy(), 40) and c.procs[3].poll() is None:
        return False
    with open(f"{c.dir}/n3.log") as log:
        say("0.4.0 does not come back:", log.readlines()[-1])
    return True


run(test)
