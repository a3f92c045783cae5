#!/usr/bin/env python3
"""replicas-2: status calls the cluster healthy while another node has a full disk and takes no flows. Needs root, for a tmpfs of 700 MiB. Exit 1: the bug shows; 0: it does not; 2: the harness failed. CONTROL=1 leaves the disk empty."""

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
import urllib.parse
import urllib.request

BIN = os.environ.get("LEASEMAP", "leasemap")
PORT = int(os.environ.get("PORT", "21000"))
CONTROL = os.environ.get("CONTROL") == "1"
WEB = urllib.request.build_opener(urllib.request.ProxyHandler({}))
DIR = tempfile.mkdtemp(prefix="replicas-")
PROCS = {}


def ts(t):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def secs(s):
    return calendar.timegm(time.strptime(s[:19], "%Y-%m-%dT%H:%M:%S"))


def once(i, path, body=None):
    try:
        r = WEB.open("http://127.0.0.1:%d%s" % (PORT + i, path), None if body is None else json.dumps(body).encode(), 6)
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


def post(path, body, i=0):
    if not until(lambda: once(i, path, body)[0] == 200, 20):
        raise RuntimeError("%s: %r" % (path, once(i, path, body)))


def data(i):
    return "%s/n%d" % (DIR, i)


def start(i, name=None, create=True):
    peers = ",".join("127.0.0.1:%d" % (PORT + 10 + k) for k in range(3))
    PROCS[i] = subprocess.Popen(
        [
            BIN,
            "serve",
            "--data",
            data(i),
            "--name",
            name or "n%d" % i,
            "--listen",
            "127.0.0.1:%d" % (PORT + i),
            "--peer-listen",
            "127.0.0.1:%d" % (PORT + 10 + i),
            "--peers",
            peers,
        ]
        + ["--create"] * create,
        stdout=subprocess.DEVNULL,
        stderr=open(data(i) + ".log", "a"),
    )


def stop(i, sig=signal.SIGKILL):
    p = PROCS.pop(i)
    p.send_signal(sig)
    p.wait()


def log(i):
    return open(data(i) + ".log").read()


def healthy(nodes=range(3)):
    return all(once(i, "/v1/status")[1].get("healthy") for i in nodes)


def up():
    for i in range(3):
        start(i)
    if not until(healthy, 30):
        raise RuntimeError("no cluster: " + log(0)[-400:])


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


def batch(name):
    return {
        "source": name,
        "run": "r",
        "seq": 1,
        "flows": [{"time": ts(time.time()), "src": "10.0.%d.%d:4000" % (k // 250, k % 250), "dst": "10.1.0.1:80"} for k in range(20000)],
    }


def test():
    os.mkdir(data(2))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "replicas-disk", data(2)], check=True)
    up()
    post("/v1/flows", batch("before"))
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", "of=" + data(2) + "/ballast", "bs=1M"], capture_output=True)
    time.sleep(12)
    print("MiB free on n2:", shutil.disk_usage(data(2)).free >> 20)
    said = [once(i, "/v1/status")[1] for i in range(3)]
    for i, s in enumerate(said):
        print("n%d:" % i, s["healthy"], s["problems"])
    for what in ("status", "nodes"):
        p = subprocess.run([BIN, what, "--to", "127.0.0.1:%d" % PORT], capture_output=True, text=True)
        print("leasemap", what, "exits", p.returncode)
        print(p.stdout[:900])
    stop(1, signal.SIGTERM)  # The next step of a rolling restart, which a healthy status allows.
    time.sleep(2)
    b = batch("after")
    saved = until(lambda: once(0, "/v1/flows", b)[0] == 200, 15)
    print("a batch with n1 stopped:", "saved" if saved else once(0, "/v1/flows", b))
    shows = said[0]["healthy"] and not said[0]["problems"] and not saved
    return shows, "status was healthy, with no problem, while a node's full disk took no flows" if shows else "status agreed with what the cluster could do"


run(test, lambda: subprocess.run(["umount", data(2)]))
