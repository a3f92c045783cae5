#!/usr/bin/env python3
"""40 Hubble captures of different times are read in one command. CONTROL=1 reads 4. The bug shows if that takes over 350 MiB."""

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


def test() -> bool:
    event = (
        '{"flow":{"time":"%s","verdict":"FORWARDED","IP":{"source":"10.0.%d.1","destination":"192.0.2.20"},'
        '"l4":{"TCP":{"source_port":%d,"destination_port":5432,"flags":{"SYN":true}}},"node_name":"w","is_reply":false}}\n'
    )
    names = [f"{n}.json" for n in range(4 if CONTROL else 40)]
    for n, name in enumerate(names):
        write(name, "".join(event % (at(-30000 + n * 600 + i // 100), n, 32768 + i) for i in range(25000)))
    run = subprocess.Popen([LM, "import", "--to", TO, *names], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "4"})
    _, status, usage = os.wait4(run.pid, 0)
    if status:
        raise RuntimeError("the import failed")
    print(f"{len(names)} files took {usage.ru_maxrss // 1024} MiB")
    return usage.ru_maxrss > 350 * 1024


main(test)
