#!/usr/bin/env python3
"""Rotated captures that share a connection are imported one at a time. CONTROL=1: they share none."""

import datetime
import json
import os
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


def test() -> bool:
    live()
    events = [syn(-80 + i / 10, 40000 + i) for i in range(500)]

    def again(i: int) -> str:
        return "" if CONTROL else syn(-80 + i / 10, 39999 + i).replace('"SYN"', '"ACK"')

    write("1.json", "".join(events[:150]))
    write("2.json", again(150) + "".join(events[150:350]))
    write("3.json", again(350) + "".join(events[350:]))
    status = load("1.json") + load("2.json") + load("3.json")
    got = counted()
    print(f"there were 500 calls; counted {got}")
    return status == 0 and got != 500


main(test)
