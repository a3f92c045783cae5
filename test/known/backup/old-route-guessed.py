#!/usr/bin/env python3
"""backup-6: a listing ends a route that 0.4.0 stored for another source. CONTROL=1: the route has been sent again since.
Exit 1: the bug shows; 0: it does not; 2: cannot tell."""

import base64
import json
import lzma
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


# A backup by release 0.4.0, with one imported route: edge 443=checkout.
BACKUP = """
/Td6WFoAAATm1rRGAgAhARYAAAB0L+Wj4C3/Be1dADYZSEm0JZI+38tSpR4dbY3u9iVOvCQsQWKUrA5Iua7O3vJyD0OgmvPpyxTzHb0YmhxK2cI6r1qs25sm/d61hf8jxko0dl12lgJt
OnSWWnVQdKww1iHcpGO0olwuSk6NVbRGV9OhPdiYRNxG5x+fgOQOhKw+XwmwEW8MMjeGE2LdVOp5n3qJTbe/MMewTU7XAQOJuGIARZpG+9S6LSyD6HafPhv5wWSOb5r5QZmpulvYutYq
ZTaBa9MjkJNZng1mcAs5E9yY68bmt1kQpwwg7EjT/J4AyX8/ZiRA5S/94EY7BRRxvvcPkaqsOy0AYXYBh6as+q1b+a8bZyfpE7VKUbputHWV9ujnvHfJxC1JyB+4/KhSFanYEPp9ohGT
4qCwilUfO4geDhXle0rwGd+IgSlhWpsZyqmeJqwbGKgx7mcvNO1o/gbs2bkyxVzLBSSL/wWtFgxfpVGilfuY3xoH5T10t/mJmCjM7nZAD4GU/16ymLtqJwbb/QAn3LsMMQ+Go792FVJD
mxgMm8QcX3M/de4JhpqvTK37rEOg7ZZBBurv8LGriQ9K4ngVZj1wBZBl285D6ZwP1qVHytV6uMxhFH5DvN7HSQGv2Jw/jsxJg45rA4VQ6eNbfrnklsVcs3xXx0EJsc5Ypm/I+xjue296
635SZv7NHDlih4J323Sy1fz68/DHSy1Wz8IalkbtZkH22YroZgJDqn4KtpO73qSlAQ4596jPGzpiSwhjF4P/QvTa6SxpiWRf8lYg+JSHs/fWf3KADi0GBY+ai4Y+if0CRQBZH2Xk/N8Q
C1nUVQtRO8lIRcOkcEpFvCJPVt3WnGC6LTUdFU1rM+9qUZ02QgZ1JBCJM79dNgIqkjsvdms6vU4VrVRpY65hOdRUxJL6gCeLJsId7+rLXcmyMbC5Kz8j913OxwCnSKsbGiznmBTAHi2m
otFBD4UukIt/glu40M6LZHwtSrVef23dY6e8xboCa3ywlbAzBVsZEcF87I0iYCJuZvR9B6Tbw1K4nWn96tFVjupUOAGXwXdOB+4gV/+0EE063ahfUR3Hz9tQFzHfa4CZHSBb27rg4Det
09G8uYDgDv43WzIC0eCOBg0uhKToFRHjx4j3NXVWTNEv5O/E3cV0auG3WGiNzjARlcg2q76XtpWy0GXxbapyP7zHpk36G1b5q4Z76pPQFuExWmmyqaXZP9Ro6BTcQ7pmp1B6V+TX9D7y
QkpxBmhrqV/3rQzSfASgIZ41ZlethF2R2hvMNh2eimG87pf947ylVtZ9v1Y3i40QPifra3ouDN7j/mZHX7cnbbLwdDJd20mEqvOMqvH8HVMKqunk1/7P2ISPWGhheljC1w0cIDZFYVwV
w0Xf6XI5L9cwOF+p+ygKPrmAuNiCUEWfhIaan65tTB0XgucYsco5zyukmBPsm+R9L2B8xv6kF7aOak+prhXYUpNdHCNrHv5zZykEZ03XJiUhz77tPWUGt1rg+jP6mWFGzvPdwWkol1J3
2z/ZgEqeupTV8M1GvRze+Wy5sTztNUXOYARkyhnD7vtts4oJ0vQgUyQ5cb3iBv6BhfMbS3uC2UXingJatSluCP3iweMCBRd//hTE7A7+oxF96bjfShkq7LNhTS1SbThfGX4JV0u2GJGG
dw1XZIX9VTKRX1mcAT5NJOQe7D6qQ5LMAhQDN3iPwYclQEoT3VYekY3p4eG9ji+HcRE6XqhjNc6NlXU6+q0BOjBW3jPqRfc4Ocya8dmg3LxwG9pQI4f594c3+319LAMkpAQtNTMvJnXp
R5gjCV4e2hdqZrA8jmTfE1MgdNRgg9s3rSmaPfx8wk+SYHxwKvSCTnvo+RV9BPlqfYhQm46rlR3mcAgm7j4Ad3GE0r1wmAzRTYtHCc0XLK1hE+x3GY2eCKKaM/0W4gRTol87tF6qj5X5
bVT5s9jAYt2otGoUvIf7QrtTmnqXErScHWDIY0BFNhPM+idoELnenJmwjvNQCd4o5svutTDAgoV94uM9EfZrDRM01uXRW2k5ic8ghVwAAAAAAInZJOSZZc+wAAGJDIBcAAAjHeW3scRn
+wIAAAAABFla
"""


def test() -> bool:
    with open(TMP + "/b.tar", "wb") as f:
        f.write(lzma.decompress(base64.b64decode(BACKUP)))
    start("new", "restore", TMP + "/b.tar")
    t = time.time()
    held = [acquire(t, X, "cart"), acquire(t, GW, "edge", role="gateway")]
    leases("sched", t, *held)
    if CONTROL:
        call("/v1/leases", dict(source="deploy", events=[route(t, "checkout")], events_only=True))
    leases("sched", t + 1, *held, listed=call("/v1/leases", dict(source="sched", relist=True))["restored_at"])
    now = soon()
    time.sleep(now - time.time())
    leases("sched", now + 10)
    flows(now + 10, flow(now + 1, X, GW))
    return final(now) != [("cart", "checkout")]


main(test, "the route has ended, though nobody removed it")
