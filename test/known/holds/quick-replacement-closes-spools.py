#!/usr/bin/env python3
"""Two Go probes have run for 45 s when their cluster is replaced by an empty one, within seconds. Probe a finds it at once, and b, which lost its link
10 s before, after 60 s. A cluster that replaces another should close nothing for 5 minutes. Are b's flows late? Default settings.
CONTROL=1 leaves 35 s between the two clusters. About 2 minutes."""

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
import ("context"; "errors"; "fmt"; "net"; "net/netip"; "os"; "time"; "github.com/leasemap/leasemap/api"; "github.com/leasemap/leasemap/client")
func must(err error) { if err != nil { panic(err) } }
func away() bool { _, err := os.Stat(os.Args[3]); return err == nil }
type link struct{ net.Conn }
func (l link) Write(b []byte) (int, error) { if away() { l.Close(); return 0, errors.New("no link") }; return l.Conn.Write(b) }
func main() {
	ctx, late := context.Background(), 0
	c, err := client.New(client.Config{Nodes: []string{os.Args[1]}, Dial: func(ctx context.Context, n, a string) (net.Conn, error) {
		k, err := new(net.Dialer).DialContext(ctx, n, a); if err != nil { return nil, err }; return link{k}, nil }}); must(err)
	p, err := c.NewProbe(client.ProbeConfig{Source: os.Args[2], OnBatch: func(r client.Report) { if r.Fate == client.Late { late += r.Count } }}); must(err)
	stop := make(chan bool); go func() { os.Stdin.Read(make([]byte, 1)); close(stop) }()
	for range 400 {
		must(p.Add(ctx, api.Flow{Time: time.Now(), Src: netip.MustParseAddrPort("10.0.0.2:5"), Dst: netip.MustParseAddrPort("10.0.0.9:80")})); p.Advance(time.Now())
		select { case <-stop: must(p.Close(ctx)); fmt.Println(late); return; case <-time.After(time.Second): }
	}
}
"""


def main() -> int:
    program = build(GO)
    up()
    for name in "ab":
        CHILDREN.append(subprocess.Popen([program, f"127.0.0.1:{PORT}", name, f"{D}/{name}-away"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    every_second(lambda i: call("/v1/leases", {"source": "s", "complete_before": iso(time.time())}))
    time.sleep(35)
    open(D + "/b-away", "w").close()
    time.sleep(10)
    subprocess.run([BIN, "down", "--dir", D + "/c"], check=True, capture_output=True)
    shutil.rmtree(D + "/c")
    if CONTROL:
        time.sleep(35)
    up()
    time.sleep(60)
    print("final_before:", call("/v1/edges").get("final_before"))
    os.remove(D + "/b-away")
    time.sleep(10)
    late = int(CHILDREN[1].communicate(b"x", timeout=60)[0])
    print("flows of b that were late:", late)
    return int(late > 0)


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
