#!/usr/bin/env python3
"""limits-4: light questions about the history of one busy address kill the node that is asked. Needs root."""

import atexit
import datetime
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time

LEASEMAP, PORT = os.environ["LEASEMAP"], int(os.environ.get("PORT", 27000))
CONTROL = os.environ.get("CONTROL") == "1"
DIR, nodes, groups = tempfile.mkdtemp(), {}, []


def verdict(code, text):
    print(text, flush=True)
    sys.exit(code)


def cap(i, limit):
    """Makes a memory cgroup for node i, as a container has, and returns its list of processes."""
    v1 = os.path.isdir("/sys/fs/cgroup/memory")
    path = "/sys/fs/cgroup/%slimits-%d" % ("memory/" if v1 else "", PORT + i)
    try:
        os.makedirs(path, exist_ok=True)
        with open(path + ("/memory.limit_in_bytes" if v1 else "/memory.max"), "w") as f:
            f.write(str(limit))
    except OSError as e:
        verdict(2, "HARNESS: no memory cgroup: %s" % e)
    groups.append(path)
    return path + "/cgroup.procs"


def start(limit=0, flags=()):
    peers = ",".join("127.0.0.1:%d" % (PORT + 10 + i) for i in range(3))
    for i in range(3):
        args = [
            LEASEMAP,
            "serve",
            "--data",
            "%s/%d" % (DIR, i),
            "--name",
            "node-%d" % i,
            "--create",
            "--peers",
            peers,
            "--listen",
            "127.0.0.1:%d" % (PORT + i),
            "--peer-listen",
            "127.0.0.1:%d" % (PORT + 10 + i),
            *flags,
        ]
        if limit:
            args = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', cap(i, limit)] + args
        log = open("%s/%d.log" % (DIR, i), "a")
        nodes[i] = subprocess.Popen(args, stdout=log, stderr=log, env=dict(os.environ, GOMAXPROCS="4"))


def stop():
    for p in nodes.values():
        p.kill()
        p.wait()


@atexit.register
def clean():
    stop()
    shutil.rmtree(DIR, ignore_errors=True)
    for path in set(groups):
        os.rmdir(path)


def call(path, body=None, node=0, kind="application/json", timeout=5):
    try:
        c = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=timeout)
        c.request("GET" if body is None else "POST", path, json.dumps(body) if isinstance(body, dict) else body, {"Content-Type": kind})
        r = c.getresponse()
        return r.status, json.loads(r.read())
    except (OSError, ValueError, http.client.HTTPException) as e:
        return 0, repr(e)


def healthy(node=0):
    code, status = call("/v1/status", node=node, timeout=2)
    return code == 200 and status["healthy"]


def within(seconds, check):
    """Returns after how many seconds check held, or None."""
    began = time.time()
    while time.time() - began < seconds:
        if check():
            return round(time.time() - began, 1) + 0.1
        time.sleep(0.2)


def dead():
    return {i: p.returncode for i, p in nodes.items() if p.poll() is not None}


def rss():
    return [int(open("/proc/%d/statm" % p.pid).read().split()[1]) >> 8 if p.poll() is None else None for p in nodes.values()]


def iso(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).isoformat()


def acquire(t, address, service, **more):
    return {"kind": "acquire", "time": iso(t), "address": address, "workload": service + "-1", "service": service, **more}


def boot(limit=0, flags=()):
    start(limit, flags)
    if not within(40, lambda: all(healthy(i) for i in range(3))):
        verdict(2, "HARNESS: the cluster did not start")


LIMIT = int(os.environ.get("LIMIT_MB", 1024)) << 20
boot(LIMIT)
now, N = time.time(), int(os.environ.get("N", 43200))
# One address that gets a new tenant every 2 s for a day.
events = [acquire(now - 2 * (N - i), "10.0.0.1", "job", workload="job-%d" % i, name="batch/job-%d" % i, node="machine-17") for i in range(N)]
for i in range(0, N, 10000):
    if call("/v1/leases", {"source": "a", "events": events[i : i + 10000]}, timeout=20)[0] != 200:
        verdict(2, "HARNESS: the leases were refused")
path, codes = "/v1/whois/history?address=10.0.0.1&since=" + ("10m" if CONTROL else "1d"), {}


def ask():
    for _ in range(3):
        try:
            c = http.client.HTTPConnection("127.0.0.1", PORT, timeout=20)
            c.request("GET", path)
            r = c.getresponse()
            key = r.status, "%d MB" % (len(r.read()) / 1e6)
        except (OSError, http.client.HTTPException):
            key = "no answer"
        codes[key] = codes.get(key, 0) + 1


print("before:", rss(), flush=True)
threads = [threading.Thread(target=ask) for _ in range(int(os.environ.get("ASKERS", 64)))]
[t.start() for t in threads]
[t.join() for t in threads]
time.sleep(1)
print("answers:", codes, "MiB:", rss())
if dead():
    verdict(1, "BUG: light questions killed the node that was asked: %s" % dead())
verdict(0, "OK: no node died")
