#!/usr/bin/env python3
"""1% of web's calls are rejected at checkout's front. Asked about the front, a pattern, the caller or the whole graph, it is 100% failing.
CONTROL=1: they fail at checkout's own address.
"""

import atexit
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from datetime import datetime, timezone
from typing import Any, Callable, NoReturn

LEASEMAP = os.environ["LEASEMAP"]
PORT = int(os.environ.get("PORT", 14000))
CONTROL = os.environ.get("CONTROL") == "1"
DIR = tempfile.mkdtemp(prefix="leasemap-")
procs: dict[int, subprocess.Popen[bytes]] = {}


@atexit.register
def clean() -> None:
    stop(*procs, sig=signal.SIGKILL)
    if not os.environ.get("KEEP"):
        shutil.rmtree(DIR, ignore_errors=True)


def end(code: int, text: str) -> NoReturn:
    print(["PASS", "BUG", "CAN'T TELL"][code] + ": " + text, flush=True)
    clean()
    os._exit(code)


def crashed(kind: Any, error: BaseException, trace: Any) -> None:
    sys.__excepthook__(kind, error, trace)
    end(2, repr(error))


sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: end(2, "stopped"))


def addr(n: int) -> str:
    return f"127.0.0.1:{PORT + n}"


def peer(n: int) -> str:
    return f"127.0.0.1:{PORT + 10 + n}"


def data(n: int) -> str:
    return f"{DIR}/n{n}"


def stamp(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def seconds(text: str | None) -> float:
    return datetime.fromisoformat(text[:19] + "+00:00").timestamp() if text else 0


def start(n: int, *flags: str, peers: tuple[int, ...] = (0, 1, 2), program: str = LEASEMAP) -> None:
    procs[n] = subprocess.Popen(
        [program, "serve", "--data", data(n), "--name", f"n{n}", "--listen", addr(n), "--peer-listen", peer(n), "--peers", ",".join(map(peer, peers)), *flags],
        stderr=open(data(n) + ".log", "a"),
        env={"GOMAXPROCS": "2", **os.environ},
    )


def stop(*nodes: int, sig: int = signal.SIGTERM) -> None:
    for n in nodes:
        procs[n].send_signal(sig)
    for n in nodes:
        procs.pop(n).wait()


def ask(n: int, path: str, body: Any = None, limit: float = 8) -> tuple[int, Any]:
    c = http.client.HTTPConnection(addr(n), timeout=limit)
    try:
        if isinstance(body, bytes):
            c.request("POST", path, body, {"Content-Type": "application/vnd.leasemap.flows"})
        else:
            c.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body))
        r = c.getresponse()
        return r.status, json.load(r)
    except (OSError, ValueError, http.client.HTTPException) as e:
        return 0, {"error": str(e)}
    finally:
        c.close()


def until(test: Callable[[], Any], limit: float) -> bool:
    deadline = time.time() + limit
    while not test():
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


def status(n: int) -> Any:
    return ask(n, "/v1/status")[1]


def healthy(*nodes: int) -> bool:
    return all(status(n).get("healthy") for n in nodes)


def need(ok: Any, what: str) -> None:
    if not ok:
        end(2, what)


def run(*args: str, program: str = LEASEMAP, limit: float = 90) -> tuple[int, str]:
    try:
        r = subprocess.run([program, *args], capture_output=True, text=True, timeout=limit)
    except subprocess.TimeoutExpired as e:
        return -1, "timed out: " + (e.stdout or b"").decode()
    return r.returncode, (r.stdout + r.stderr).strip()


def found(*flags: str, program: str = LEASEMAP) -> None:
    for n in range(3):
        start(n, "--create", *flags, program=program)
    need(until(lambda: healthy(0, 1, 2), 90), "no cluster")


def post(path: str, body: Any, n: int = 0) -> Any:
    for _ in range(150):
        code, answer = ask(n, path, body)
        if code in (200, 202):
            return answer
        need(code in (0, 429, 503), f"{path}: {answer}")
        time.sleep(0.2)
    end(2, f"{path}: {answer}")


def get(path: str, n: int = 0) -> Any:
    return post(path, None, n)


def text(path: str, n: int = 0) -> str:
    c = http.client.HTTPConnection(addr(n), timeout=15)
    c.request("GET", path)
    return c.getresponse().read().decode()


IPS: dict[str, str] = {}


def ip(service: str) -> str:
    return IPS.setdefault(service, f"10.1.{len(IPS) // 250}.{len(IPS) % 250 + 1}")


def acquire(t: float, service: str, role: str = "service", **more: Any) -> dict[str, Any]:
    return {"kind": "acquire", "time": stamp(t), "address": ip(service), "workload": service + "-1", "service": service, "role": role, **more}


def route(t: float, service: str, backend: str, port: int = 80, **more: Any) -> dict[str, Any]:
    return {"kind": "route", "time": stamp(t), "service": service, "port": port, "backend": backend, "backend_port": 80, **more}


def calls(src: str, dst: str, start: float, stop: float, every: float = 1, failed: bool = False, port: int = 80) -> list[dict[str, Any]]:
    times = [start + (k + 0.5) * every for k in range(int((stop - start) / every))]
    return [{"time": stamp(t), "src": ip(src) + ":5000", "dst": f"{ip(dst)}:{port}", "failed": failed} for t in times]


def load(events: list[Any], flows: list[Any], through: float) -> None:
    """Sends all, and waits until it has settled."""
    post("/v1/flows", {"source": "probe", "run": "r", "seq": 1, "complete_before": stamp(through), "flows": flows})
    post("/v1/leases", {"source": "scheduler", "complete_before": stamp(through), "events": events})
    need(until(lambda: all(seconds(status(n).get("settled_before")) >= through // 10 * 10 for n in range(3)), 40), "nothing settles")


def rows(query: str) -> list[Any]:
    a = get(f"/v1/edges?{query}&to={stamp(N)}")
    out = [(f["caller"], f["callee"], f["recent_failed"], f["recent_flows"], f["ongoing"] and f["confirmed"], f.get("behind", [])) for f in a["failing"]]
    print(query, out, [w["code"] for w in a["warnings"]])
    return [r for r in out if r[4]]


def troubles(service: str) -> dict[str, Any]:
    out = {d["service"]: d.get("trouble") for d in get(f"/v1/blast?service={service}&to={stamp(N)}")["ranked"]["services"]}
    print("blast", service, out)
    return out


def paging(service: str) -> list[str]:
    out = [x for x in text("/metrics/edges?callee=" + service).splitlines() if x.startswith(("leasemap_edge_failing_ratio", "leasemap_edge_hit"))]
    print("metrics", service, out)
    return out


def plain(*services: str) -> list[Any]:
    return [acquire(T - 10, s) for s in services]


found("--close-delay", "1s", "--outage-pause", "1s") if "recompute" in str(__doc__) else found()
N = time.time() // 10 * 10
T = N - 1200
events = plain("web", "checkout", "checkout.svc") + [route(T - 10, "checkout.svc", "checkout")]
load(events, calls("web", "checkout", T, N, 0.05) + calls("web", "checkout" if CONTROL else "checkout.svc", N - 300, N, 5, failed=True), N)
wrong = [q for q in ("callee=checkout", "callee=checkout.svc", "callee=checkout*", "caller=web", "limit=0") if rows(q)]
paging("checkout*")
end(int(bool(wrong)), f"1% is failing now in {wrong}")
