#!/usr/bin/env python3
"""A Go LeaseSource has sent to one cluster. That is replaced by an empty one, and the source's next call is Close.
Does the new cluster settle? CONTROL=1 restarts the same cluster instead."""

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


def build(code: str) -> str:
    os.mkdir(D + "/go")
    src = os.environ["SRC"]
    with open(D + "/go/main.go", "w") as f:
        f.write(code)
    with open(D + "/go/go.mod", "w") as f:
        f.write(f"module x\ngo 1.26.0\nrequire github.com/leasemap/leasemap v0.0.0\nreplace github.com/leasemap/leasemap => {src}\n")
    shutil.copy(src + "/go.sum", D + "/go")
    subprocess.run(["go", "build", "-mod=mod", "-o", "x", "."], cwd=D + "/go", check=True, timeout=200)
    return D + "/go/x"


GO = """package main
import ("context"; "fmt"; "os"; "time"; "github.com/leasemap/leasemap/client")
func must(err error) { if err != nil { panic(err) } }
func main() {
	ctx := context.Background()
	c, err := client.New(client.Config{Nodes: []string{os.Args[1]}}); must(err)
	s := c.NewLeaseSource("g")
	_, err = s.Send(ctx, nil, time.Now()); must(err); fmt.Println("sent")
	os.Stdin.Read(make([]byte, 1))
	_, err = s.Close(ctx); fmt.Println("Close returned", err)
}
"""


def main() -> int:
    program = build(GO)
    up("--close-delay", "3s")
    run = subprocess.Popen([program, f"127.0.0.1:{PORT}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    CHILDREN.append(run)
    assert run.stdout and run.stdout.readline()
    subprocess.run([BIN, "down", "--dir", D + "/c"], check=True, capture_output=True)
    if not CONTROL:
        shutil.rmtree(D + "/c")
    up("--close-delay", "3s")
    print(run.communicate(b"x", timeout=60)[0].decode())
    every_second(probe)
    every_second(lambda i: call("/v1/leases", {"source": "s", "complete_before": iso(time.time())}))
    time.sleep(40)
    behind = time.time() - mark("settled_before")
    print(f"40 s later: {source('g')}; settled_before is {behind:.0f} s behind")
    return int(source("g").get("state", "ended") != "ended" and behind > 35)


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
