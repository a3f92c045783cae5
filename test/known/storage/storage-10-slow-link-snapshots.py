#!/usr/bin/env python3
"""storage-10: over a slow link, a node that needs snapshots never gets them, because all the pieces time out together.

n2 returns with an empty disk, behind a proxy that lets 16 Mbit/s in. It needs about 20 MB. CONTROL=1 lets 100 Mbit/s in.
"""

import calendar
import glob
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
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


RATE = float(os.environ.get("MBIT", 100 if CONTROL else 16)) * 125000
T = int(time.time()) // 60 * 60 - 3000
lock, busy_until, carried = threading.Lock(), [0], [0]


def pump(a, b, slow):
    try:
        while d := a.recv(16384):
            if slow and len(d) > 2000:  # Small frames never wait, so the node is not even called slow.
                with lock:
                    busy_until[0] = wake = max(busy_until[0], time.time()) + len(d) / RATE
                    carried[0] += len(d)
                time.sleep(max(0, wake - time.time()))
            b.sendall(d)
    except OSError:
        pass
    a.close()
    b.close()


def proxy(server):
    while True:
        a = server.accept()[0]
        try:
            b = socket.create_connection(("127.0.0.1", PORT + 12))
        except OSError:
            a.close()
            continue
        for x, y in (a, b), (b, a):
            x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=(x, y, x is a), daemon=True).start()


def test():
    flags = ["--disk-budget", "1"]  # It brings the first snapshots forward.
    for i in range(3):
        start(i, *flags)
    need(healthy, 30, "the cluster")
    pods = ["10.0.%d.%d" % divmod(k, 256) for k in range(20000)]
    post(
        "/v1/leases",
        {
            "source": "l",
            "complete_before": ts(T + 2000),
            "events": [{"kind": "acquire", "time": ts(T - 10), "address": a, "workload": "w" + a, "service": "s" + a} for a in pods],
        },
    )
    flows = [{"src": random.choice(pods) + ":4000", "dst": random.choice(pods) + ":80"} for _ in range(100000)]
    for seq in range(1, 75):
        at = ts(T + seq * 10)
        for f in flows:
            f["time"] = at
        post("/v1/flows", {"source": "p", "run": "r", "seq": seq, "flows": flows, "complete_before": ts(T)})

    def ip():
        return "[2001:%s]:80" % ":".join(os.urandom(2).hex() for _ in range(7))

    bulk, newest = [{"time": ts(T), "src": ip(), "dst": ip()} for _ in range(20000)], lambda: max(glob.glob(data(0) + "/store-*/wal/*.wal"))
    was = newest()
    while newest() == was and seq < 200:
        seq += 1
        post("/v1/flows", {"source": "p", "run": "r", "seq": seq, "flows": bulk, "complete_before": ts(T)})
    need(lambda: all(len(glob.glob(data(i) + "/store-*/wal/*.wal")) == 1 for i in (0, 1)), 90, "the logs to be compacted")
    size = sum(map(os.path.getsize, glob.glob(data(0) + "/store-*/snapshots/*")))
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.3", PORT + 12)),), daemon=True).start()
    stop(2)
    shutil.rmtree(data(2))
    start(2, *flags, "--advertise", "127.0.0.3")
    began = time.time()
    time.sleep(5)
    back = until(healthy, int(os.environ.get("WATCH", "90")))
    print(
        "snapshots of %d MB; after %d s the link has carried %d MB, and %d are installed"
        % (size >> 20, time.time() - began, carried[0] >> 20, log(2).count("installing"))
    )
    print("n0:", status(0).get("problems"), "\nn2:", [entry[-200:] for entry in log(2).splitlines() if "could not fetch" in entry][-1:])
    return not back, "n2 caught up" if back else "n2 fetches the same pieces for ever"


run(test)
