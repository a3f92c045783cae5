#!/usr/bin/env python3
"""storage-9: after a stop of all nodes, two that come back at other peer addresses never find each other.

All three are killed. n1 and n2 return with each other's peer address, so --peers is still right.
MODE=all gives all three new ones, and names those in --peers. CONTROL=1 changes only n2's.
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
    def at(k):
        return "127.0.0.1:%d" % (PORT + k)

    for i in range(3):
        start(i)
    need(healthy, 30, "the cluster")
    for i in range(3):
        stop(i)
    ports = [10, 11, 15] if CONTROL else [15, 16, 17] if os.environ.get("MODE") == "all" else [10, 12, 11]
    for i in range(3):
        start(i, "--peer-listen", at(ports[i]), "--peers", ",".join(map(at, ports)))
    time.sleep(2)
    back = until(healthy, 30)
    print("n1:", status(1).get("problems"))
    if not back:
        for i in range(3):
            ask(i, "/v1/nodes", {"name": "n%d" % i, "action": "override"})
        print("healthy after an override on each:", until(healthy, 15))
    return not back, "the cluster is back" if back else "all three run with whole disks, and no write is taken"


run(test)
