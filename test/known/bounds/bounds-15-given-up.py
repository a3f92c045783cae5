#!/usr/bin/env python3
"""An import is interrupted before any flow is in, and given up. The log has one more line by the next try. CONTROL=1: it has not grown."""

import datetime
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from typing import Any, Callable

LM, PORT = os.environ["LEASEMAP"], int(os.environ.get("PORT", "24000"))
CONTROL = os.environ.get("CONTROL") == "1"
TO = f"127.0.0.1:{PORT}"
T0 = int(time.time()) // 10 * 10


def at(offset: float) -> str:
    return (datetime.datetime.fromtimestamp(T0, datetime.timezone.utc) + datetime.timedelta(seconds=offset)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def ask(path: str, body: Any = None, node: int = 0) -> tuple[int, Any]:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}/v1/{path}", body and json.dumps(body).encode(), 60) as r:
            return r.status, json.load(r)
    except urllib.error.HTTPError as e:
        return e.code, json.load(e)


def call(path: str, body: Any = None, node: int = 0) -> Any:
    for _ in range(30):
        status, answer = ask(path, body, node)
        if status not in (429, 503):
            break
        time.sleep(1)
    if status != 200:
        raise RuntimeError(f"{path}: {status} {answer}")
    return answer


def lm(*args: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([LM, *args], capture_output=True, text=True, timeout=200)


def write(name: str, text: str) -> None:
    with open(name, "w") as f:
        f.write(text)


def load(*args: str) -> int:
    run = lm("import", "--to", TO, *args)
    print(f"$ import {' '.join(args)} -> exit {run.returncode}\n  " + (run.stdout + run.stderr).strip().replace("\n", "\n  "))
    return run.returncode


def acquire(offset: float, address: str, service: str, role: str = "service") -> dict[str, str]:
    return {"kind": "acquire", "time": at(offset), "address": address, "workload": service + "-1", "service": service, "role": role}


def main(test: Callable[[], bool], *flags: str) -> None:
    with tempfile.TemporaryDirectory() as d:
        os.chdir(d)
        try:
            lm("up", "--dir", "c", "--port", str(PORT), *flags).check_returncode()
            bug = test()
        except Exception as e:
            print("HARNESS FAILED:", repr(e))
            sys.exit(2)
        finally:
            lm("down", "--dir", "c")
    print("BUG" if bug else "OK")
    sys.exit(int(bug))


def syn(offset: float, port: int, node: str = "worker-1", caller: str = "192.0.2.10") -> str:
    return (
        json.dumps(
            {
                "flow": {
                    "time": at(offset),
                    "verdict": "FORWARDED",
                    "IP": {"source": caller, "destination": "192.0.2.20"},
                    "l4": {"TCP": {"source_port": port, "destination_port": 5432, "flags": {"SYN": True}}},
                    "source": {"namespace": "shop", "pod_name": "cart-0"},
                    "destination": {"namespace": "shop", "pod_name": "db-0"},
                    "node_name": node,
                    "is_reply": False,
                }
            }
        )
        + "\n"
    )


def live() -> None:
    """The cluster's own lease source and probe, whose progress keeps the last minutes open."""
    call("leases", {"source": "scheduler", "complete_before": at(-95), "events": [acquire(-95, "192.0.2.10", "cart"), acquire(-95, "192.0.2.20", "db")]})


def counted() -> int:
    time.sleep(3)
    return sum(e["flows"] for e in call("edges?callee=db")["edges"])


def imports() -> list[dict[str, Any]]:
    return [s for s in call("sources")["sources"] if s["name"].startswith("import-")]


def test() -> bool:
    live()
    write("leases.json", "".join(json.dumps(acquire(-90 + i / 10000, f"10.{i >> 16}.{i >> 8 & 255}.{i & 255}", "batch")) + "\n" for i in range(150000)))
    rows = [f"{at(-60 + i / 10)},192.0.2.10:{40000 + i},192.0.2.20:443\n" for i in range(301)]
    write("log.csv", "time,src,dst\n" + "".join(rows[:300]))
    run = subprocess.Popen([LM, "import", "--to", TO, "leases.json", "log.csv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(3000):  # It runs in short steps, until it is among its lease events.
            time.sleep(0.01)
            run.send_signal(signal.SIGSTOP)
            if ask("whois?address=10.0.1.1&at=" + at(-50))[1].get("service") == "batch":
                break
            run.send_signal(signal.SIGCONT)
    finally:
        run.kill()
        run.wait()
    if counted() or not imports():
        raise RuntimeError("the import was not interrupted before its flows")
    for s in imports():
        lm("sources", "retire", s["name"], "--kind", s["kind"], "--to", TO).check_returncode()
    want = 300 if CONTROL else 301
    write("log.csv", "time,src,dst\n" + "".join(rows[:want]))
    load("leases.json", "log.csv")
    got = counted()
    print(f"there were {want} calls; counted {got}")
    return got != want


main(test)
