#!/usr/bin/env python3
"""storage-1: with three zones, one zone can hold three of the control log's five votes.

A cluster of three nodes in three zones grows by two nodes in the first zone. That zone is then lost.
CONTROL=1 puts the two new nodes in different zones, and loses the first zone all the same.
ZONES=abcaaa tries another layout, one letter a node.
"""

import calendar
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

BIN = os.environ.get("LEASEMAP", "leasemap")
PORT = int(os.environ.get("PORT", "21000"))
CONTROL = os.environ.get("CONTROL") == "1"
WEB = urllib.request.build_opener(urllib.request.ProxyHandler({}))
DIR = tempfile.mkdtemp(prefix="storage-")
PROCS = {}


def ts(t):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def secs(s):
    return calendar.timegm(time.strptime(s[:19], "%Y-%m-%dT%H:%M:%S"))


def ask(i, path, body=None):
    try:
        r = WEB.open("http://127.0.0.1:%d%s" % (PORT + i, path), None if body is None else json.dumps(body).encode(), 10)
        return r.status, json.load(r)
    except urllib.error.HTTPError as e:
        text = e.read()
        try:
            return e.code, json.loads(text)
        except ValueError:
            return e.code, {"text": text}
    except (OSError, ValueError) as e:
        return 0, {"error": repr(e)}


def until(test, limit):
    end = time.time() + limit
    while time.time() < end:
        if test():
            return True
        time.sleep(0.2)
    return False


def need(test, limit, what):
    if not until(test, limit):
        raise RuntimeError("gave up waiting for " + what)


def post(path, body, i=0):
    need(lambda: ask(i, path, body)[0] == 200, 30, path)


def data(i):
    return "%s/n%d" % (DIR, i)


def start(i, *flags, wrap=[]):
    peers = ",".join("127.0.0.1:%d" % (PORT + 10 + k) for k in range(3))
    PROCS[i] = subprocess.Popen(
        wrap
        + [
            BIN,
            "serve",
            "--data",
            data(i),
            "--name",
            "n%d" % i,
            "--listen",
            "127.0.0.1:%d" % (PORT + i),
            "--peer-listen",
            "127.0.0.1:%d" % (PORT + 10 + i),
            "--peers",
            peers,
        ]
        + ["--create"] * (i < 3)
        + list(flags),
        stdout=subprocess.DEVNULL,
        stderr=open(data(i) + ".log", "a"),
    )


def stop(i, sig=signal.SIGKILL):
    p = PROCS.pop(i)
    p.send_signal(sig)
    p.wait()


def log(i):
    return open(data(i) + ".log").read()


def status(i):
    return ask(i, "/v1/status")[1]


def healthy(nodes=None):
    return all(status(i).get("healthy") for i in nodes or list(PROCS))


def run(test, cleanup=lambda: None):
    try:
        shows, verdict = test()
        code, last = int(bool(shows)), ("BUG: " if shows else "OK: ") + verdict
    except Exception as e:
        code, last = 2, "HARNESS FAILED: %r" % e
    finally:
        for i in list(PROCS):
            stop(i)
        cleanup()
        shutil.rmtree(DIR, ignore_errors=True)
    print(last)
    sys.exit(code)


def test():
    zones = os.environ.get("ZONES", "abcab" if CONTROL else "abcaa")
    for i in range(3):
        start(i, "--zone", zones[i])
    need(healthy, 30, "the cluster")
    for i in range(3, len(zones)):
        start(i, "--zone", zones[i])
    need(lambda: healthy() and len(status(1)["nodes"]) == len(zones), 40, "the new nodes")
    time.sleep(12)  # Every move of a copy ends.
    need(healthy, 30, "health")
    s = status(1)
    print("healthy:", s["healthy"], "troubles:", s["troubles"])
    for g in s["groups"][:2]:
        print(g["name"], "votes in zones", [zones[int(n[1:])] for n in g["replicas"]])

    def lease(k):
        return {
            "source": "l",
            "events": [{"kind": "acquire", "time": ts(time.time()), "address": "10.0.0.%d" % k, "workload": "w%d" % k, "service": "s%d" % k}],
        }

    post("/v1/leases", lease(1), 1)
    for i, z in enumerate(zones):
        if z == "a":
            stop(i)
    took = until(lambda: ask(1, "/v1/leases", lease(2))[0] == 200, int(os.environ.get("WATCH", "30")))
    flow = {"source": "p", "run": "r", "seq": 1, "flows": [{"time": ts(time.time()), "src": "10.0.0.1:4000", "dst": "10.0.0.2:80"}]}
    print("a lease:", ask(1, "/v1/leases", lease(2)), "\na batch:", ask(1, "/v1/flows", flow), "\nproblems:", status(1).get("problems"))
    return not took, "zones %s, zone a lost: %s" % (zones, "leases are taken" if took else "control and the roster have no leader, and no lease is taken")


run(test)
