#!/usr/bin/env python3
"""One spool file can't be read (a byte of its inode is damaged, on ext4), and the next run ends with Close. Needs root. CONTROL=1: its contents are damaged instead. MODE=future: no damage, but one flow is an hour ahead."""

import json
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from datetime import datetime, timezone
from typing import Any, Callable, NoReturn

LM, AGENT = os.environ["LEASEMAP"], os.environ.get("LEASEMAP_AGENT", "")
PORT, CONTROL, MODE = int(os.environ.get("PORT", 12000)), os.environ.get("CONTROL") == "1", os.environ.get("MODE", "")
D, DONE = tempfile.mkdtemp(), threading.Event()
KIDS: list[sp.Popen[str]] = []
UNDO: list[list[str]] = []
Json = dict[str, Any]


def iso(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def api(path: str, body: Json | None = None, port: int = PORT) -> Json:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/v1/{path}", data, 10) as r:
        return json.load(r)


def run(*args: str) -> str:
    r = sp.run(args, capture_output=True, text=True, cwd=D, timeout=200)
    assert r.returncode == 0, (args, r.stdout, r.stderr)
    return r.stdout + r.stderr


def start(*args: str, **more: Any) -> sp.Popen[str]:
    KIDS.append(sp.Popen(args, stderr=open(D + "/log", "a"), text=True, cwd=D, **more))
    return KIDS[-1]


def write(name: str, text: str) -> None:
    with open(f"{D}/{name}.new", "w") as f:
        f.write(text)
    os.rename(f"{D}/{name}.new", f"{D}/{name}")


def up(*flags: str, name: str = "map", port: int = PORT) -> None:
    UNDO.append([LM, "down", "--dir", f"{D}/{name}"])
    run(LM, "up", "--dir", name, "--port", str(port), *flags)


def until(what: str, test: Callable[[], Any], seconds: int = 150) -> Any:
    end = time.time() + seconds
    while time.time() < end:
        try:
            if got := test():
                return got
        except OSError:
            pass
        time.sleep(0.3)
    raise TimeoutError(what)


def look(t0: float, t1: float, port: int = PORT) -> tuple[dict[str, int], list[str], bool]:
    "Returns a range's edges, its notices and warnings, and whether all of it is final."
    a = api(f"edges?from={iso(t0)}&to={iso(t1)}", port=port)
    edges: dict[str, int] = {}
    for e in a["edges"]:
        edges[f"{e['caller']} -> {e['callee']}"] = edges.get(f"{e['caller']} -> {e['callee']}", 0) + e["flows"]
    notes = {n if isinstance(n, str) else n["code"] for w in a["windows"] for n in w.get("notices") or []}
    notes |= {w["code"] for w in a.get("warnings") or []}
    return edges, sorted(notes), bool(a["windows"]) and all(w["state"] == "final" for w in a["windows"])


def final(t0: float, t1: float, port: int = PORT, linger: float = 3, seconds: int = 150) -> tuple[dict[str, int], list[str]]:
    until("final windows", lambda: look(t0, t1, port)[2], seconds)
    time.sleep(linger)
    edges, notes, _ = look(t0, t1, port)
    print("final edges:", edges, "notices and warnings:", notes)
    if os.environ.get("LOG"):
        print(api(f"edges?from={iso(t0)}&to={iso(t1)}", port=port), api("sources", port=port))
    return edges, notes


def finish(main: Callable[[], tuple[bool, str]]) -> NoReturn:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        bug, text = main()
        code, text = int(bug), ("BUG: " if bug else "OK: ") + text
    except BaseException as e:
        traceback.print_exc()
        code, text = 2, f"CAN'T TELL: {e!r}"
    DONE.set()
    if (code == 2 or os.environ.get("LOG")) and os.path.exists(D + "/log"):
        print(open(D + "/log").read()[-3000:])
    for kid in KIDS:
        kid.kill()
    for undo in reversed(UNDO):
        sp.run(undo, capture_output=True)
    shutil.rmtree(D, ignore_errors=True)
    print(text)
    sys.exit(code)


def acquire(t: float, address: str, service: str, **more: Any) -> Json:
    return {"kind": "acquire", "time": iso(t), "address": address, "workload": service + "-1", "service": service, **more}


def live_fleet() -> None:
    "Keeps a lease source and a probe (web -> db, once a second) going, for at most 15 minutes."
    api("leases", {"source": "fleet", "events": [acquire(time.time() - 86400, "10.9.0.1", "web"), acquire(time.time() - 86400, "10.9.0.2", "db")]})

    def loop() -> None:
        for seq in range(1, 900):
            now = time.time()
            try:
                api(
                    "flows",
                    {
                        "source": "live",
                        "run": "r",
                        "seq": seq,
                        "complete_before": iso(now),
                        "flows": [{"time": iso(now), "src": "10.9.0.1:40000", "dst": "10.9.0.2:80"}],
                    },
                )
                api("leases", {"source": "fleet", "complete_before": iso(now)})
            except OSError:
                pass
            if DONE.wait(1):
                return

    threading.Thread(target=loop, daemon=True).start()


def build(code: str) -> str:
    src = os.environ["SRC"]
    os.mkdir(D + "/go")
    write("go/main.go", code)
    write("go/go.mod", f"module x\ngo 1.26.0\nrequire github.com/leasemap/leasemap v0.0.0\nreplace github.com/leasemap/leasemap => {src}\n")
    shutil.copy(src + "/go.sum", D + "/go")
    sp.run(["go", "build", "-mod=mod", "-o", "x", "."], cwd=D + "/go", check=True, timeout=300)
    return D + "/go/x"


GO = """package main
import ("context"; "fmt"; "net/netip"; "os"; "time"; "github.com/leasemap/leasemap/api"; "github.com/leasemap/leasemap/client")
func must(err error) { if err != nil { panic(err) } }
func main() {
	ctx := context.Background()
	c, err := client.New(client.Config{Nodes: []string{os.Args[1]}}); must(err)
	p, err := c.NewProbe(client.ProbeConfig{Source: "g", SpoolDir: "disk/spool"}); must(err)
	for i := range 5 {
		now := time.Now(); at := now
		if i == 2 && len(os.Args) > 3 { at = now.Add(time.Hour) }
		must(p.Add(ctx, api.Flow{Time: at, Src: netip.MustParseAddrPort("10.9.0.2:5"), Dst: netip.MustParseAddrPort("10.9.0.1:80")}))
		p.Advance(now); must(p.Sync(ctx)); time.Sleep(time.Second)
	}
	if os.Args[2] == "close" { fmt.Print(p.Close(ctx)) } else { must(p.Stop()) }
}
"""


def main() -> tuple[bool, str]:
    import re

    program = build(GO)
    up("--close-delay", "3s")
    live_fleet()
    if MODE == "future":
        closed = run(program, f"127.0.0.1:{PORT}", "close", *["future"] * (not CONTROL))
    else:
        run("sh", "-c", "mkdir disk; truncate -s 32M disk.img; mkfs.ext4 -q -b 4096 disk.img; mount -o loop disk.img disk")
        UNDO.append(["umount", D + "/disk"])
        run(program, f"127.0.0.1:{PORT + 60}", "stop")  # Nothing listens there.
        name = "/spool/" + sorted(os.listdir(D + "/disk/spool"))[2]
        run("umount", "disk")
        found = re.search(r"at block (\d+), offset (\w+)", run("debugfs", "-R", "imap " + name, "disk.img"))
        assert found
        at = int(run("debugfs", "-R", f"bmap {name} 0", "disk.img").split()[0]) * 4096 + 20 if CONTROL else int(found[1]) * 4096 + int(found[2], 16) + 9
        with open(D + "/disk.img", "r+b") as f:
            os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1]), at)
        run("mount", "-o", "loop", "disk.img", "disk")
        closed = run(program, f"127.0.0.1:{PORT}", "close")
    time.sleep(80)
    print(run(LM, "sources", "--to", f"127.0.0.1:{PORT}"))
    behind = time.time() - datetime.fromisoformat(api("status")["final_before"].replace("Z", "+00:00")).timestamp()
    return behind > 60, f"80 s after Close returned {closed}, finality is {behind:.0f} s behind"


if not os.environ.get("INSIDE"):
    os.rmdir(D)
    os.execvpe("unshare", ["unshare", "-m", sys.executable] + sys.argv, {**os.environ, "INSIDE": "1"})
finish(main)
