"""Incidents in which the wrong service is blamed, or none. Usage: incidents.py INCIDENT

Each plays the last ten minutes, with a fault in the last one. CONTROL=1 plays a like incident that is told rightly.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from collections.abc import Callable
from typing import Any

PROGRAM, PORT, CONTROL = os.environ["LEASEMAP"], os.environ["PORT"], bool(os.environ.get("CONTROL"))
ROLES = {"web": "service", "cart": "service", "pay": "service", "db": "service", "ingress": "gateway", "lb": "proxy", "vip": "front"}
IP = {name: f"10.9.0.{i + 1}" for i, name in enumerate(ROLES)}
LENGTH, FAULT = 600, 540
START = int(time.time()) // 10 * 10 - LENGTH
flows: list[dict[str, Any]] = []
requests: list[dict[str, Any]] = []


def at(second: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(START + second))


def call(path: str, body: dict[str, Any] | None = None) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT}{path}", json.dumps(body).encode() if body else None, timeout=20) as reply:
        return reply.read().decode()


def calls(caller: str, callee: str, *, fail: bool = False, port: int = 80, every: int = 1, since: int = 0) -> None:
    for t in range(since, LENGTH, every):
        flows.append({"time": at(t), "src": f"{IP[caller]}:40000", "dst": f"{IP[callee]}:{port}", "failed": fail and t >= FAULT})


def pages() -> list[str]:
    return [o["service"] for o in json.loads(call("/v1/outages"))["outages"] if o["pages"]]


def spared() -> Callable[[], bool]:
    """Half of the proxy's attempts are refused, and it tries none again. Its caller has a pool."""
    calls("web", "lb", every=1 if CONTROL else 5)
    calls("lb", "pay", every=2)
    calls("lb", "pay", every=2, fail=True)
    return lambda: pages() == ["pay"]


def cut_off() -> Callable[[], bool]:
    """All packets to and from pay are lost. Its callees go on serving web."""
    calls("web", "pay", fail=True)
    for callee in "db", "cart":
        calls("pay", callee, fail=True)
        calls("web", callee)
    return lambda: pages() == ["pay"]


def cut_off_alone() -> Callable[[], bool]:
    """The same with one callee, which has another caller only in the control. Without one, db may as well have died and taken pay with it."""
    calls("web", "pay", fail=True)
    calls("pay", "db", fail=True)
    if CONTROL:
        calls("cart", "db")
        return lambda: "pay" in pages()
    return lambda: [(o["service"], o.get("or_root")) for o in json.loads(call("/v1/outages"))["outages"] if o["pages"]] == [("db", ["pay"])]


def logged_front() -> Callable[[], bool]:
    calls("web", "ingress")
    calls("ingress", "pay")
    ends = {"src": f"{IP['web']}:40000", "dst": f"{IP['ingress']}:80", "backend": IP["pay" if CONTROL else "vip"] + ":80"}
    requests.extend({"time": at(t), "status": 500 if t >= FAULT else 200, **ends} for t in range(LENGTH))
    return lambda: json.loads(call("/v1/edges?callee=pay"))["total_ongoing"] == 1


def own_port() -> Callable[[], bool]:
    calls("web", "lb")
    calls("lb", "pay")
    calls("cart", "lb", port=9090, fail=not CONTROL)
    return lambda: "\nleasemap_edge_failing_ratio" not in call("/metrics/edges?callee=pay")


def exporter() -> Callable[[], bool]:
    """The database dies and takes two services with it. Its exporter is still scraped."""
    for victim in "cart", "pay":
        calls("web", victim, fail=True)
        calls(victim, "db", fail=True)
    if not CONTROL:
        calls("web", "db", port=9187, every=15)
    return lambda: "db" in pages()


def open_pool() -> Callable[[], bool]:
    """As spared, but busier, and the caller's connections outlive the errors."""
    calls("web", "lb", every=5 if CONTROL else 200)
    for fail in [False, True] * 5:
        calls("lb", "pay", fail=fail)
    return lambda: pages() == ["pay"]


def many_checks() -> Callable[[], bool]:
    """Each replica of the proxy checks a live backend and a dead spare. In the control its log shows that every request was served."""
    calls("web", "lb")
    calls("lb", "pay")
    for fail in [False, True] * 3:
        calls("lb", "pay", every=2, fail=fail)
    if CONTROL:
        ends = {"src": f"{IP['web']}:40000", "dst": f"{IP['lb']}:80", "backend": IP["pay"] + ":80"}
        requests.extend({"time": at(t), "status": 200, **ends} for t in range(LENGTH))
    return lambda: not pages()


def few_failures() -> Callable[[], bool]:
    """One backend of three is dead, and the proxy tries nothing again. Its caller has a pool."""
    calls("web", "lb", every=10)
    for fail in [False, False, True] * (3 if CONTROL else 1):
        calls("lb", "pay", every=2, fail=fail)
    return lambda: pages() == ["pay"]


def lone_victim() -> Callable[[], bool]:
    """The database refuses one of its callers, which goes on reaching another service."""
    calls("web", "pay", fail=True)
    calls("pay", "db", fail=True)
    calls("pay", "cart")
    calls("cart", "db", fail=CONTROL)
    return lambda: pages() == ["db"]


def play() -> bool:
    incidents = spared, cut_off, cut_off_alone, logged_front, own_port, exporter, open_pool, many_checks, few_failures, lone_victim
    is_right = {incident.__name__.replace("_", "-"): incident for incident in incidents}[sys.argv[1]]()
    events: list[dict[str, Any]] = [
        {"kind": "acquire", "time": at(-10), "address": IP[name], "workload": name, "service": name, "role": role} for name, role in ROLES.items()
    ]
    events.append({"kind": "route", "time": at(-10), "service": "vip", "port": 80, "backend": "pay", "backend_port": 80})
    call("/v1/leases", {"source": "scheduler", "complete_before": at(LENGTH), "events": events})
    call("/v1/flows", {"source": "log", "run": "1", "seq": 1, "requests": requests})
    call("/v1/flows", {"source": "probe", "run": "1", "seq": 1, "flows": flows, "complete_before": at(LENGTH)})
    for _ in range(60):
        time.sleep(1)
        if json.loads(call("/v1/edges"))["settled_before"] >= at(FAULT):
            time.sleep(2)  # The whole graph is kept for a second.
            print("the pages are for", pages())
            return is_right()
    raise TimeoutError("nothing settled")


with tempfile.TemporaryDirectory() as folder:
    try:
        subprocess.run([PROGRAM, "up", "--dir", folder, "--port", PORT], check=True, capture_output=True)
        code = 0 if play() else 1
        print(["OK: it was told rightly", "BUG: it was told wrongly"][code])
    except Exception:
        traceback.print_exc()
        code = 2
    subprocess.run([PROGRAM, "down", "--dir", folder], check=False, capture_output=True)
sys.exit(code)
