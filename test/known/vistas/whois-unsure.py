"""vistas-7: before the first window, whois says that a claim is unsure though there is none, and its history says never_leased.
Takes $LEASEMAP, and the ports from $PORT to $PORT+12. CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, 2 if the harness failed."""

import atexit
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
import urllib.request as rq
from datetime import datetime, timezone


def broke(*e):
    traceback.print_exception(*e)
    stop()
    os._exit(2)


def stop():
    for p in procs:
        p.kill()
        p.wait()
    if DIR:
        shutil.rmtree(DIR, ignore_errors=True)


procs, DIR, sys.excepthook = [], None, broke
BIN, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ["PORT"]), os.environ.get("CONTROL") == "1"
DIR, opener = tempfile.mkdtemp(prefix="leasemap-"), rq.build_opener(rq.ProxyHandler({}))
atexit.register(stop)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def at(i):
    return f"127.0.0.1:{PORT + i}"


def iso(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def span(a, b):
    return f"from={iso(a)}&to={iso(b)}"


def call(path, body=None, node=0):
    for _ in range(300):
        try:
            return json.load(opener.open(f"http://{at(node)}{path}", body and json.dumps(body).encode(), 10))
        except urllib.error.HTTPError as e:
            if e.code not in (429, 503):
                raise RuntimeError(f"{path}: {e.code} {e.read()}")
        except OSError:
            pass
        time.sleep(0.2)
    raise TimeoutError(path)


def wait(test, what):
    for _ in range(400):
        if r := test():
            return r
        time.sleep(0.3)
    raise TimeoutError(what)


def acquire(t, address, service, **more):
    return {"kind": "acquire", "time": iso(t), "address": address, "service": service, "workload": service + "-1", **more}


def flow(t, src, dst, port=80, failed=False):
    return {"time": iso(t), "src": f"{src}:40000", "dst": f"{dst}:{port}", "failed": failed}


def ticks(seconds, each=4):
    return [(s, k, T + s + k / each) for s in range(seconds) for k in range(each)]


def play(events, flows, end):
    """Sends old leases and flows, and waits until they are final and judged."""
    call("/v1/leases", {"source": "scheduler", "events": events, "complete_before": iso(T)})
    call("/v1/flows", {"source": "probe", "run": "r", "seq": 1, "flows": flows, "complete_before": iso(end)})
    call("/v1/leases", {"source": "scheduler", "events": [], "complete_before": iso(end)})

    def done():
        a = call("/v1/outages?" + span(T, end))
        return not a["stale"] and all(w["state"] == "final" for w in a["windows"])

    wait(done, "finality")
    time.sleep(6)


for i in range(3):
    procs.append(
        sp.Popen(
            [
                BIN,
                "serve",
                "--data",
                f"{DIR}/{i}",
                "--name",
                f"n{i}",
                "--listen",
                at(i),
                "--peer-listen",
                at(10 + i),
                "--peers",
                ",".join(at(10 + j) for j in range(3)),
                "--close-delay",
                "2s",
                "--outage-pause",
                "2s",
                "--disk-budget",
                "50000000",
            ],
            stderr=sp.DEVNULL,
            env={**os.environ, "GOMAXPROCS": "2"},
        )
    )
sp.run([BIN, "init", "--to", ",".join(map(at, range(3)))], check=True, capture_output=True, timeout=120)
wait(lambda: call("/v1/status").get("healthy"), "health")
T = int(time.time()) // 10 * 10 - 400
if 0 < -T % 3600 <= 400:
    T -= 410  # Keeps all within one hour.

WEB, DB = "10.0.0.1", "10.0.0.2"
play([acquire(T, WEB, "web"), acquire(T, DB, "db")], [flow(t, WEB, DB) for s, k, t in ticks(60)], T + 60)
t = T + 30 if CONTROL else T - 30
now = call(f"/v1/whois?address=10.9.0.5&at={iso(t)}")
(then,) = call("/v1/whois/history?address=10.9.0.5&" + span(t - 10, t + 10))["holders"]
print("whois:", now["reason"], "history:", then["reason"])
shows = bool(now["reason"] != then["reason"])
print("BUG: as above" if shows else "OK: the bug did not show")
sys.exit(shows)
