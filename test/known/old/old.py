#!/usr/bin/env python3
"""old.py watermarks|doublings|networks|large|ended: small cases, each on three new nodes. CONTROL=1 leaves the trigger out."""

import calendar
import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

PROGRAM, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", "25000")), os.environ.get("CONTROL") == "1"
FOLDER, START = tempfile.mkdtemp(), int(time.time()) // 60 * 60 - 3600
nodes: dict[int, subprocess.Popen[bytes]] = {}
cgroups: list[str] = []
Verdict = tuple[bool, str]


def stamp(t: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def seconds(text: str) -> int:
    return calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S"))


def start(i: int, *wrapper: str) -> None:
    peers = ",".join(f"127.0.0.1:{PORT + 10 + n}" for n in range(3))
    flags = ["--data", f"{FOLDER}/{i}", "--name", f"n{i}", "--create", "--peers", peers, "--listen", f"127.0.0.1:{PORT + i}"]
    nodes[i] = subprocess.Popen(
        [*wrapper, PROGRAM, "serve", *flags, "--peer-listen", f"127.0.0.1:{PORT + 10 + i}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def request(path: str, body: Any = None, node: int = 0) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=60)
    try:
        connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def call(path: str, body: Any = None, node: int = 0) -> Any:
    for _ in range(600):
        status, text = request(path, body, node)
        if status not in (0, 429, 503):
            return json.loads(text)
        time.sleep(0.1)
    raise TimeoutError(path)


def until(holds: Callable[[], bool]) -> None:
    for _ in range(600):
        if holds():
            return
        time.sleep(0.1)
    raise TimeoutError("a wait ran out")


def address(n: int) -> str:
    return f"10.0.{n >> 8}.{n & 255}"


def lease(services: int) -> None:
    events = [{"kind": "acquire", "time": stamp(START - 60), "address": address(n), "workload": f"w{n}", "service": f"s{n}"} for n in range(services)]
    call("/v1/leases", {"source": "scheduler", "complete_before": stamp(START), "events": events})


def flow(t: float, caller: int, callee: int, failed: bool = False) -> dict[str, Any]:
    return {"time": stamp(t), "src": address(caller) + ":40000", "dst": address(callee) + ":80", "failed": failed}


def send(flows: list[dict[str, Any]], end: int) -> None:
    """Sends flows, and waits until the windows before end are final."""
    for at in range(0, len(flows), 50_000):
        call("/v1/flows", {"source": "probe", "run": "r", "seq": 1 + at // 50_000, "complete_before": stamp(START), "flows": flows[at : at + 50_000]})
    call("/v1/flows", {"source": "probe", "run": "r", "complete_before": stamp(end)})
    call("/v1/leases", {"source": "scheduler", "complete_before": stamp(end)})
    until(lambda: seconds(call(f"/v1/edges?callee=s0&from={stamp(end - 10)}&to={stamp(end)}")["final_before"]) >= end)


def watermarks() -> Verdict:
    lease(2)
    send([flow(START, 0, 1)], START + 60)
    until(lambda: seconds(call("/v1/status")["final_before"]) >= START + 60)
    if not CONTROL:
        for node in nodes.values():
            node.kill()
            node.wait()
        start(0)
    least, began = START + 60, time.time()
    while time.time() < began + 5:
        status, text = request("/v1/status")
        if status == 200:
            least = min(least, seconds(json.loads(text)["final_before"]))
    return least < START + 60, f"after {stamp(START + 60)}, the node's status gave {stamp(least)}"


def doublings() -> Verdict:
    draw = random.Random(1)
    lease(2001)
    times = (lambda: range(START, START + 600, 20)) if CONTROL else (lambda: [START + t for t in range(600) if draw.random() < 0.05])
    send([flow(t, caller, 0) for caller in range(1, 2001) for t in times()], START + 600)
    changed = call(f"/v1/changes?from={stamp(START + 300)}&to={stamp(START + 600)}")["total_changed"]
    return changed > 0, f"{changed} of 2,000 pairs whose rates never changed are sure changes"


def networks() -> Verdict:
    def use(name: str, t: int) -> Any:
        held = {"time": stamp(t), "address": "10.9.0.1", "workload": "w"}
        events = [{"kind": "acquire", "service": "s", **held}, {"kind": "release", **held}]
        return call("/v1/leases", {"source": "scheduler", "network": name, "local": ["10.9.0.0/16"], "complete_before": stamp(t), "events": events})

    long_ago = START - 40 * 86400
    with ThreadPoolExecutor(200) as pool:
        list(pool.map(lambda n: use(f"net-{n}", long_ago), range(100 if CONTROL else 65_534)))
    send([], START)
    time.sleep(15)
    answer = use("one-more", START)
    return "error" in answer, f"with every other network long past retention, a new one got {str(answer)[:150]}"


def large() -> Verdict:
    lease(1500)
    send([flow(START, caller, callee) for caller in range(1500) for callee in range(1500)], START + 120)
    time.sleep(15)
    first = os.path.isdir("/sys/fs/cgroup/memory")
    cgroups.append(f"/sys/fs/cgroup/{'memory/' if first else ''}known-{PORT}")
    os.makedirs(cgroups[0], exist_ok=True)
    nodes[0].terminate()
    nodes[0].wait()
    with open(cgroups[0] + ("/memory.limit_in_bytes" if first else "/memory.max"), "w") as file:
        file.write(str(768 << 20))
    start(0, "sh", "-c", 'echo $$ >"$0" && exec "$@"', cgroups[0] + "/cgroup.procs")
    until(lambda: request("/readyz")[0] == 200)
    status, _ = request(f"/v1/edges?from={stamp(START)}&to={stamp(START + 10)}&limit=0" + "&callee=s0" * CONTROL)
    time.sleep(2)
    return nodes[0].poll() is not None, f"the question got {status}, and the node's exit code is {nodes[0].poll()}"


def ended() -> Verdict:
    lease(2)
    send([flow(START + t, 0, 1, failed=t < 60) for t in range(600)], START + 600)
    url = f"http://127.0.0.1:{PORT}/?service=s1&from={stamp(START)}&to={stamp(START + (600 if CONTROL else 60))}"
    browser = ["chromium", "--headless", "--no-sandbox", "--disable-background-networking", f"--user-data-dir={FOLDER}/browser", "--virtual-time-budget=3000"]
    page = subprocess.run([*browser, "--dump-dom", url], capture_output=True, text=True, timeout=90).stdout
    if "s0" not in page:
        raise RuntimeError("the page did not load")
    return "Failing now" in page, f"a link to an outage that ended an hour ago says 'Failing now': {'Failing now' in page}"


def main() -> int:
    try:
        for i in range(3):
            start(i)
        until(lambda: all(request("/readyz", node=i)[0] == 200 for i in range(3)))
        shows, text = {case.__name__: case for case in (watermarks, doublings, networks, large, ended)}[sys.argv[1]]()
        print(("BUG: " if shows else "OK: ") + text)
        return int(shows)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        for node in nodes.values():
            node.kill()
            node.wait()
        for path in cgroups:
            os.rmdir(path)
        shutil.rmtree(FOLDER, ignore_errors=True)


sys.exit(main())
