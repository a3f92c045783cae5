#!/usr/bin/env python3
"""storage-6: a node with a damaged or old disk never rejoins, if the members that it first met have been replaced.

n1 and n2 are replaced by n3 and n4. n0, with its flags, name and address unchanged, then returns with a damaged log.
MODE=old returns it with a copy of its disk from before. CONTROL=1 returns it with an empty disk.
"""

import calendar
import glob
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
    for i in range(3):
        start(i)
    need(healthy, 30, "the cluster")
    old = os.environ.get("MODE") == "old"
    if old:
        stop(0)
        shutil.copytree(data(0), DIR + "/copy")
        start(0)
        need(healthy, 30, "health")
    for gone, new in (1, 3), (2, 4):
        start(new)
        subprocess.run([BIN, "nodes", "replace", "n%d" % gone, "n%d" % new, "--to", "127.0.0.1:%d" % PORT], check=True, stdout=subprocess.DEVNULL, timeout=90)
        stop(gone)
        need(healthy, 30, "health")
    stop(0)
    if CONTROL or old:
        shutil.rmtree(data(0))
    if old and not CONTROL:
        os.rename(DIR + "/copy", data(0))
    elif not CONTROL:
        with open(sorted(glob.glob(data(0) + "/store-*/wal/*.wal"))[-1], "r+b") as f:
            f.seek(5 * 4096 + 12)
            f.write(b"\xff\xff")
    start(0)
    time.sleep(3)
    back = until(healthy, int(os.environ.get("WATCH", "40")))
    print(
        "n0:",
        status(0).get("problems"),
        "\nn3:",
        status(3).get("problems"),
        "\nn0's log:",
        [entry[40:] for entry in log(0).splitlines() if "retiring" in entry][-1:],
    )
    return not back, "n0 caught up by itself" if back else "n0 never finds the members that write to it"


run(test)
