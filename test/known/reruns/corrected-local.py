#!/usr/bin/env python3
"""A file is imported again with a further --local range, which has its addresses. CONTROL=1 keeps the ranges."""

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

LEASEMAP, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ["PORT"]), os.environ.get("CONTROL") == "1"
DIR, procs = tempfile.mkdtemp(prefix="reruns-"), []
T = int(time.time()) // 10 * 10 - 900


def stop(sig=signal.SIGKILL):
    for p in procs:
        p.send_signal(sig)
    while procs:
        procs.pop().wait()


def end(code, text):
    print(["PASS", "BUG", "CAN'T TELL"][code] + ": " + text, flush=True)
    stop()
    shutil.rmtree(DIR, ignore_errors=True)
    os._exit(code)


sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(2, repr(e[1])))
signal.signal(signal.SIGTERM, lambda *_: end(2, "stopped"))


def need(ok, what):
    return ok or end(2, str(what))


def at(t):
    return datetime.fromtimestamp(T + t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def ask(path, body=None, n=0):
    c = http.client.HTTPConnection("127.0.0.1", PORT + n, timeout=10)
    try:
        c.request("GET" if body is None else "POST", "/v1/" + path, body and json.dumps(body))
        r = c.getresponse()
        return r.status, json.load(r)
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}
    finally:
        c.close()


def until(test, limit):
    deadline = time.time() + limit
    while not test():
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


def post(path, body):
    need(until(lambda: ask(path, body)[0] == 200, 20), path)


def cluster(program=LEASEMAP):
    peers = [f"127.0.0.1:{PORT + 10 + n}" for n in range(3)]
    for n in range(3):
        procs.append(
            subprocess.Popen(
                [
                    program,
                    "serve",
                    "--create",
                    "--data",
                    f"{DIR}/n{n}",
                    "--name",
                    f"n{n}",
                    "--listen",
                    f"127.0.0.1:{PORT + n}",
                    "--peer-listen",
                    peers[n],
                    "--peers",
                    ",".join(peers),
                    "--outage-pause",
                    "1s",
                ],
                stderr=open(f"{DIR}/n{n}.log", "a"),
                env={**os.environ, "GOMAXPROCS": "2"},
            )
        )
    need(until(lambda: all(ask("status", n=n)[1].get("healthy") for n in range(3)), 60), "no cluster")


def live(**owners):
    """The cluster's own lease source and probe, whose progress keeps the files' windows open, as on a live cluster."""
    post(
        "leases",
        {
            "source": "scheduler",
            "complete_before": at(-10),
            "events": [{"kind": "acquire", "time": at(-10), "address": a, "workload": s + "-1", "service": s} for s, a in owners.items()],
        },
    )
    post("flows", {"source": "probe", "run": "r", "watching_since": at(-10), "complete_before": at(-10)})


def final(first=0, last=300):
    """Lets the windows become final, and returns the answer."""
    post("leases", {"source": "scheduler", "complete_before": at(400)})
    post("flows", {"source": "probe", "run": "r", "watching_since": at(-10), "complete_before": at(400)})
    path = f"edges?from={at(first)}&to={at(last)}"
    need(until(lambda: {w["state"] for w in ask(path)[1].get("windows", [])} == {"final"}, 60), "not final")
    return ask(path)[1]


def edges(answer):
    return {e["caller"] + " -> " + e["callee"]: e["flows"] for e in answer["edges"]}


def write(name, lines):
    with open(f"{DIR}/{name}", "w") as f:
        f.writelines(lines)


def load(*args, program=LEASEMAP, quiet=False):
    r = subprocess.run([program, "import", "--to", f"127.0.0.1:{PORT}", *args], cwd=DIR, capture_output=True, text=True, timeout=120)
    if not quiet or r.returncode:
        print(f"$ import {' '.join(args)} -> exit {r.returncode}\n  " + (r.stdout + r.stderr).strip().replace("\n", "\n  "))
    return r.returncode


def pod(name):
    return {"namespace": "shop", "pod_name": name + "-0"}


NODE, WORLD = {"labels": ["reserved:host"]}, {"labels": ["reserved:world"]}


def event(t, src, sport, dst, dport, flag, source=pod("cart"), destination=pod("db"), node="worker-1", reply=False):
    return (
        json.dumps(
            {
                "flow": {
                    "time": at(t),
                    "verdict": "FORWARDED",
                    "IP": {"source": src, "destination": dst},
                    "l4": {"TCP": {"source_port": sport, "destination_port": dport, "flags": {f: True for f in flag.split()}}},
                    "source": source,
                    "destination": destination,
                    "node_name": node,
                    "is_reply": reply,
                }
            }
        )
        + "\n"
    )


CART, DB, HOST, OUTSIDE = "10.0.0.1", "10.0.0.2", "10.9.0.1", "203.0.113.9"

cluster()
live()
write("log.csv", ["time,src,dst\n"] + [f"{at(1 + i * 0.1)},{'10.0.0.1' if i % 20 == 10 else '10.1.0.1'}:{40000 + i},192.0.2.1:443\n" for i in range(100)])
codes = [load("--network", "east", "--local", local, "log.csv") for local in ("10.0.0.0/16", "10.0.0.0/16" if CONTROL else "10.0.0.0/16,10.1.0.0/16")]
n = sum(edges(final(0, 40)).values())
end(int(n != 100), f"exit codes {codes}; {n} flows of 100")
