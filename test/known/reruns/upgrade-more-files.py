#!/usr/bin/env python3
"""An import that 0.4.0 left unfinished is run again with one more file of flows. CONTROL=1 adds none."""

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

OLD = os.environ["LEASEMAP_OLD"]


def sources():
    return ask("sources")[1].get("sources", [])


def interrupted(*args):
    """0.4.0 is interrupted among its lease events, and the cluster is upgraded."""
    cluster(OLD)
    live(cart=CART, db=DB)
    write(
        "leases.csv",
        ["kind,time,address,workload,service,source\n"]
        + [f"acquire,{at(0)},10.{1 + (i >> 16)}.{i >> 8 & 255}.{i & 255},w{i},s{i % 100},inventory\n" for i in range(60000)],
    )
    p = subprocess.Popen([OLD, "import", "--to", f"127.0.0.1:{PORT}", "leases.csv", *args], cwd=DIR)
    deadline = time.time() + 30
    while not any(s["name"] == "inventory" for s in sources()):
        need(time.time() < deadline and p.poll() is None, "missed the moment")
    p.send_signal(signal.SIGINT)
    need(p.wait() != 0, "it finished")
    stop(signal.SIGTERM)
    cluster()


def verdict(code):
    for s in "scheduler", "inventory":
        post("leases", {"source": s, "complete_before": at(400)})
    post("flows", {"source": "probe", "run": "r", "watching_since": at(-10), "complete_before": at(400)})
    path = f"edges?from={at(0)}&to={at(100)}"
    done = until(lambda: {w["state"] for w in ask(path)[1].get("windows", [])} == {"final"}, 25)
    held = [s["name"][:40] for s in sources() if s["name"].startswith("import-") and s["state"] != "ended"]
    end(int(not done), f"the rerun exits {code}; final: {done}; {edges(ask(path)[1])}; still holding: {held}")


for name, t in ("a.csv", 1), ("b.csv", 41):
    write(name, ["time,src,dst\n"] + [f"{at(t + i * 0.1)},{CART}:{40000 + i},{DB}:443\n" for i in range(300)])
interrupted("a.csv")
verdict(load("leases.csv", "a.csv", *([] if CONTROL else ["b.csv"])))
