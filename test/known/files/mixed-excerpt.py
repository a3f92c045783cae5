#!/usr/bin/env python3
"""A file has some lines from the middle of a log that was imported, and other calls of that time. CONTROL=1 has only the other calls."""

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


def live() -> None:
    """The cluster's own lease source and probe, whose progress keeps the last minutes open."""
    call("leases", {"source": "scheduler", "complete_before": at(-95), "events": [acquire(-95, "192.0.2.10", "cart"), acquire(-95, "192.0.2.20", "db")]})


def counted() -> int:
    time.sleep(3)
    return sum(e["flows"] for e in call("edges?callee=db")["edges"])


def test() -> bool:
    live()
    rows = [f"{at(-60 + i // 10)},192.0.2.10:{40000 + i},192.0.2.20:443\n" for i in range(400)]
    write("log.csv", "time,src,dst\n" + "".join(rows[:300]))
    others = [f"{at(-60 + i // 4)},192.0.2.10:{50000 + i},192.0.2.20:8443\n" for i in range(100)]
    # The cluster samples two flows by their hashes, so one repeated line is seldom one of them.
    write("next.csv", "time,src,dst\n" + "".join(others + ([] if CONTROL else rows[150:151])))
    if load("log.csv"):
        raise RuntimeError("the first import failed")
    status = load("next.csv")
    got = counted()
    print(f"there were {400} calls; counted {got}")
    return got != (300 if status else 400)


main(test)
