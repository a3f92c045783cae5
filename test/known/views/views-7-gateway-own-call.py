#!/usr/bin/env python3
"""views-7: answers-2 by other paths. A gateway asks auth about each request. The blast radius of auth is empty, with no warning, if auth has a proxy.
MODE=front: its calls are all rejected at auth's front. MODE=quiet: they stopped before the range. CONTROL=1: the gateway calls auth directly."""

import json
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from datetime import datetime, timezone
from typing import Any, Callable, NoReturn

LM: str = os.environ["LEASEMAP"]
PORT: int = int(os.environ.get("PORT", 12000))
CONTROL: bool = os.environ.get("CONTROL") == "1"
MODE: str = os.environ.get("MODE", "")
D: str = tempfile.mkdtemp()
T: float = time.time() // 3600 * 3600 - 4 * 3600
Json = dict[str, Any]
ADDRESS: dict[str, str] = {}


def iso(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def api(path: str, body: Json | None = None) -> Json:
    data = None if body is None else json.dumps(body).encode()
    for _ in range(100):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{PORT}/v1/{path}", data, 100) as r:
                return json.load(r)
        except urllib.error.HTTPError as e:
            if e.code not in (429, 503):
                raise RuntimeError(e.read()) from e
            time.sleep(0.2)
    raise TimeoutError(path)


def run(*args: str) -> str:
    r = sp.run([LM, *args], capture_output=True, text=True, cwd=D, timeout=200)
    assert r.returncode in (0, 3), (args, r.stdout, r.stderr)
    return r.stdout + r.stderr


def up() -> None:
    run("up", "--dir", "map", "--port", str(PORT))


def ask(path: str, start: float, end: float) -> Json:
    "Asks about seconds from T, once they are final."
    span = f"from={iso(T + start)}&to={iso(T + end)}"
    for _ in range(300):
        if datetime.fromisoformat(api("edges?limit=1&" + span)["final_before"]).timestamp() >= T + end:
            return api(path + ("&" if "?" in path else "?") + span)
        time.sleep(0.3)
    raise TimeoutError("final windows")


def lease(service: str, at: float = 0, pod: str = "", **more: Any) -> Json:
    pod = pod or service
    address = ADDRESS.setdefault(pod, f"10.0.{len(ADDRESS) // 250}.{len(ADDRESS) % 250 + 1}")
    return {"kind": "acquire", "time": iso(T + at), "address": address, "workload": pod, "service": service, **more}


def route(service: str, at: float, backend: str, port: int = 80) -> Json:
    return {"kind": "route", "time": iso(T + at), "service": service, "port": port, "backend": backend, "backend_port": 80}


def calls(src: str, dst: str, start: int, end: int, failed: bool = False, port: int = 80, step: int = 1) -> list[Json]:
    return [{"time": iso(T + t + 0.5), "src": ADDRESS[src] + ":40000", "dst": f"{ADDRESS[dst]}:{port}", "failed": failed} for t in range(start, end, step)]


def play(events: list[Json], flows: list[Json], end: float) -> None:
    up()
    api("leases", {"source": "sched", "events": events})
    api("flows", {"source": "probe", "run": "r", "seq": 1, "watching_since": iso(T), "flows": flows, "complete_before": iso(T + end)})
    api("leases", {"source": "sched", "events": [], "complete_before": iso(T + end)})


def load(name: str, text: str, *flags: str) -> None:
    with open(f"{D}/{name}", "w") as f:
        f.write(text)
    print(run("import", "--to", f"127.0.0.1:{PORT}", *flags, name))


def finish(main: Callable[[], bool]) -> NoReturn:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = int(main())
    except BaseException:
        traceback.print_exc()
        code = 2
    sp.run([LM, "down", "--dir", D + "/map"], capture_output=True)
    shutil.rmtree(D, ignore_errors=True)
    print(["OK", "BUG", "CAN'T TELL"][code])
    sys.exit(code)


def main() -> bool:
    events = [
        lease("web"),
        lease("shop"),
        lease("auth"),
        lease("auth.svc"),
        lease("gw", role="gateway"),
        lease("auth-proxy", role="proxy"),
        route("gw", 0, "shop"),
        route("auth.svc", 0, "auth"),
    ]
    flows = calls("web", "gw", 0, 600) + calls("gw", "shop", 0, 600)
    if CONTROL:
        flows += calls("gw", "auth", 0, 600)
    elif MODE:
        flows += calls("gw", "auth", 0, 300) + (calls("gw", "auth.svc", 300, 600, True) if MODE == "front" else [])
    else:
        flows += calls("gw", "auth-proxy", 0, 600) + calls("auth-proxy", "auth", 0, 600)
    play(events, flows, 610)
    a = ask("blast?service=auth", 300, 600)
    print([(d["service"], d["certainty"]) for d in a["confirmed"] + a["doubtful"]], a["warnings"], a["failing"])
    return not a["confirmed"] and not a["doubtful"] and not a["warnings"]


finish(main)
