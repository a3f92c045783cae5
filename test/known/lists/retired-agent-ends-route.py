#!/usr/bin/env python3
"""lists-1: an agent that was retired says its route again, which ends a later one that was sent by hand. CONTROL=1: it is not retired.
Exit 1: the bug shows; 0: it does not; 2: cannot tell."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from typing import Any, Callable

BIN, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", 22000)), os.environ.get("CONTROL") == "1"
TMP, MODE = tempfile.mkdtemp(), "".join(sys.argv[1:2])
clusters: list[str] = []
children: list[subprocess.Popen[bytes]] = []
X, DB, GW = "10.0.0.7", "10.0.0.8", "10.0.0.9"


def ts(t: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def run(*args: object, check: bool = True, program: str = BIN) -> str:
    r = subprocess.run([program, *map(str, args)], capture_output=True, text=True, timeout=120)
    if check and r.returncode:
        raise RuntimeError((args, r.stdout, r.stderr))
    return r.stdout


def cli(*args: object, check: bool = True) -> str:
    return run(*args, "--to", f"127.0.0.1:{PORT}", check=check)


def start(name: str, *command: str, program: str = BIN) -> None:
    clusters.append(f"{TMP}/{name}")
    run(*command, "--dir", clusters[-1], "--port", PORT, program=program)


def up(program: str = BIN) -> None:
    start("old", "up", "--outage-pause", "1s", "--close-delay", "1s", program=program)


def stop() -> None:
    run("down", "--dir", clusters[-1])


def backup() -> None:
    cli("backup", TMP + "/b.tar")


def restore() -> None:
    stop()
    start("new", "restore", TMP + "/b.tar")


def call(path: str, body: object = None) -> Any:
    for _ in range(150):
        try:
            return json.loads(urllib.request.urlopen(f"http://127.0.0.1:{PORT}{path}", None if body is None else json.dumps(body).encode(), 30).read() or "{}")
        except urllib.error.HTTPError as e:
            if e.code not in (429, 503):
                raise RuntimeError((path, e.code, e.read()))
        time.sleep(0.2)
    raise TimeoutError(path)


def until(test: Callable[[], Any], seconds: float = 80) -> Any:
    deadline = time.time() + seconds
    while time.time() < deadline:
        if got := test():
            return got
        time.sleep(0.25)
    raise TimeoutError(f"waited {seconds} s")


def acquire(t: float, address: str, service: str, **more: object) -> dict[str, object]:
    return dict(kind="acquire", time=ts(t), address=address, workload=service + "-1", service=service, **more)


def release(t: float, address: str, service: str) -> dict[str, object]:
    return dict(kind="release", time=ts(t), address=address, workload=service + "-1")


def route(t: float, backend: str, port: int = 443, **more: object) -> dict[str, object]:
    return dict(kind="route", time=ts(t), service="edge", port=port, backend=backend, **more)


def leases(source: str, before: float, *events: object, **more: object) -> Any:
    return call("/v1/leases", dict(source=source, complete_before=ts(before), events=events, **more))


def flow(t: float, src: str, dst: str, port: int = 443) -> dict[str, object]:
    return dict(time=ts(t), src=src + ":5000", dst=f"{dst}:{port}")


def flows(before: float, *some: object) -> None:
    call("/v1/flows", dict(source="probe", run=str(time.time_ns()), seq=1, complete_before=ts(before), flows=some))


def edges(t: float) -> Any:
    return call(f"/v1/edges?limit=0&from={ts(t)}&to={ts(t + 10)}")


def final(t: float, seconds: float = 80) -> list[tuple[str, str]]:
    a = until(lambda: (a := edges(t)) and a["windows"] and all(w["state"] == "final" for w in a["windows"]) and a, seconds)
    rows = sorted((e["caller"], e["callee"]) for e in a["edges"])
    print("final:", rows, "warnings:", [w["code"] for w in a["warnings"]])
    return rows


def soon() -> int:
    return int(time.time()) // 10 * 10 + 20


def owner(address: str) -> str:
    return str(call("/v1/whois?address=" + address)["service"])


def write(text: str) -> None:
    open(TMP + "/next", "w").write(text)
    os.rename(TMP + "/next", TMP + "/machines.txt")


def agent(program: str = "") -> None:
    children.append(
        subprocess.Popen(
            [program or os.environ["LEASEMAP_AGENT"], "static", "--dir", TMP + "/agent", "--to", f"127.0.0.1:{PORT}", TMP + "/machines.txt"],
            stderr=open(TMP + "/log", "a"),
        )
    )


def main(test: Callable[[], bool], bug: str) -> None:
    try:
        code = int(test())
    except Exception:
        traceback.print_exc()
        code = 2
    for child in children:
        child.kill()
        child.wait()
    for folder in clusters:
        run("down", "--dir", folder, check=False)
    shutil.rmtree(TMP, True)
    print(["PASS", "BUG: " + bug, "HARNESS FAILED"][code])
    sys.exit(code)


def test() -> bool:
    up()
    write(f"{X} cart\n{GW} edge gateway 443=legacy\n")
    agent()
    until(lambda: owner(X) == "cart")
    time.sleep(2)
    name = call("/v1/sources?kind=leases")["sources"][0]["name"]
    call("/v1/leases", dict(source="deploy", events=[route(time.time() + 1, "checkout")], events_only=True))
    time.sleep(10)
    if not CONTROL:
        cli("sources", "retire", name, "--kind", "leases")
    now = soon()
    flows(now + 10, flow(now + 1, X, GW))
    return final(now) != [("cart", "edge")]


main(test, "the agent's outdated backend is a final callee")
