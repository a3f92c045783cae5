#!/usr/bin/env python3
"""senders-7. The disk under the real probe's spool hangs (fsfreeze on an image of this script's own), while the map is healthy.
The probe sends nothing more, logs nothing, and ignores SIGTERM. Needs root. CONTROL=1: the disk answers EIO instead."""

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


def enter(ns: sp.Popen[str] | None) -> list[str]:
    return ["nsenter", "-t", str(ns.pid), "-n"] if ns else []


def sh(ns: sp.Popen[str] | None, text: str) -> None:
    run(*enter(ns), "sh", "-ec", text)


def py(ns: sp.Popen[str], text: str) -> sp.Popen[str]:
    return start(*enter(ns), sys.executable, "-uc", "from socket import *\nimport time\n" + text, stdout=sp.PIPE)


def namespace() -> sp.Popen[str]:
    ns = start("unshare", "-n", "sleep", "1200")
    until("a namespace", lambda: os.readlink(f"/proc/{ns.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    sh(ns, "ip link set lo up")
    return ns


def guest(host: sp.Popen[str], link: str, net: str) -> sp.Popen[str]:
    "A container at NET.2, behind a veth of the host."
    g = namespace()
    sh(host, f"ip link add {link} type veth peer name eth0 netns {g.pid}; ip addr add {net}.1/24 dev {link}; ip link set {link} up")
    sh(g, f"ip addr add {net}.2/24 dev eth0; ip link set eth0 up; ip route add default via {net}.1")
    return g


def machines() -> tuple[sp.Popen[str], sp.Popen[str]]:
    "Two machines on one cable. Machine N is 10.0.0.N, and has 10.N.0.0/16 for its containers."
    a, b = namespace(), namespace()
    sh(a, f"ip link add eth0 type veth peer name eth0 netns {b.pid}")
    for n, m in (1, a), (2, b):
        sh(
            m,
            f"ip addr add 10.0.0.{n}/24 dev eth0; ip link set eth0 up; echo 1 >/proc/sys/net/ipv4/ip_forward;"
            f"ip route add 10.{3 - n}.0.0/16 via 10.0.0.{3 - n}; iptables -A FORWARD -m conntrack --ctstate INVALID",
        )
    return a, b


def serve(ns: sp.Popen[str], port: int) -> None:
    py(ns, f"s=create_server(('',{port}),backlog=999)\nwhile 1:\n c,_=s.accept()\n try: c.send(b'x'); c.close()\n except OSError: pass")


def call(ns: sp.Popen[str], address: str, port: int, count: int, gap: float = 0) -> sp.Popen[str]:
    "Opens connections one by one, and prints the time of each."
    return py(ns, f"for i in range({count}):\n t=time.time(); create_connection(('{address}',{port}),2).recv(1); print(t); time.sleep({gap})")


def probe(ns: sp.Popen[str], name: str, *flags: str, under: str = D, **more: Any) -> sp.Popen[str]:
    return start(AGENT, "probe", "--dir", f"{under}/{name}", "--node", name, "--to", f"127.0.0.1:{PORT}", "--netns", f"/proc/{ns.pid}/ns/net", *flags, **more)


def isolate() -> None:
    "Runs the script again in a network namespace of its own, which has no route out."
    if not os.environ.get("INSIDE"):
        os.rmdir(D)
        os.environ["INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable] + sys.argv)
    sh(None, "ip link set lo up")


def make_disk(size: str = "64M") -> str:
    "Mounts a new ext4 image of this script's own."
    run("truncate", "-s", size, "disk.img")
    run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "disk.img")
    os.mkdir(D + "/disk")
    UNDO.append(["umount", "-l", D + "/disk"])
    run("mount", "-o", "loop", "disk.img", "disk")
    return D + "/disk"


def fail_disk() -> None:
    "From now on that file system answers EIO, and what it had not synced is lost."
    import fcntl
    import struct

    assert os.path.ismount(D + "/disk")
    fd = os.open(D + "/disk", os.O_RDONLY)
    fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush of the journal.
    os.close(fd)


def main() -> tuple[bool, str]:
    up()
    a, _ = machines()
    web, cache = guest(a, "v1", "10.1.1"), guest(a, "v2", "10.1.2")
    write("machines", "10.1.1.2 web\n10.1.2.2 cache\n")
    start(AGENT, "static", "--dir", "static", "--to", f"127.0.0.1:{PORT}", "machines")
    disk = make_disk()
    agent = probe(a, "pa", under=disk)
    serve(cache, 6379)
    time.sleep(5)
    assert os.path.ismount(disk)
    UNDO.append(["fsfreeze", "-u", disk])
    fail_disk() if CONTROL else run("fsfreeze", "-f", disk)
    t0 = time.time()
    assert call(web, "10.1.2.2", 6379, 20, 0.2).wait() == 0
    time.sleep(45)
    edges, notes, _ = look(t0, time.time())
    agent.terminate()
    for _ in range(35):
        time.sleep(agent.poll() is None)
    print(edges, notes, "exit code 35 s after SIGTERM:", agent.poll(), open(D + "/log").readlines()[-1])
    return edges.get("web -> cache") != 20, f"{edges.get('web -> cache', 0)} of 20 calls are on the map after 45 s"


isolate()
finish(main)
