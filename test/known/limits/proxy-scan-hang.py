#!/usr/bin/env python3
"""limits-6: after one port scan from a proxy to a gateway, asking who calls a service behind that gateway hangs."""

import atexit
import datetime
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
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


boot()
now, PORTS = time.time(), int(os.environ.get("PORTS", 10000))


def flow(t, src, dst):
    return {"time": iso(t), "src": src + ":40000", "dst": dst}


events = [
    acquire(now - 3000, "10.0.0.1", "cart"),
    acquire(now - 3000, "10.0.0.2", "checkout"),
    acquire(now - 3000, "10.0.0.3", "egress", role="proxy"),
    acquire(now - 3000, "10.0.0.4", "gw", role="gateway"),
    {"kind": "route", "time": iso(now - 3000), "service": "gw", "port": 443, "backend": "checkout", "backend_port": 80},
]
# All along, cart calls checkout through a proxy and a gateway.
flows = [
    flow(now - t, src, dst)
    for t in range(0, 1500, 5)
    for src, dst in (("10.0.0.1", "10.0.0.3:3128"), ("10.0.0.3", "10.0.0.4:443"), ("10.0.0.4", "10.0.0.2:80"))
]
# Twenty minutes ago the gateway's ports were scanned once, through the proxy. In the control, cart did that by itself.
flows += [dict(flow(now - 1200, "10.0.0.1" if CONTROL else "10.0.0.3", "10.0.0.4:%d" % p), failed=True) for p in range(1, PORTS + 1)]
if (
    call("/v1/leases", {"source": "a", "events": events, "now": iso(now)})[0] != 200
    or call("/v1/flows", {"source": "p", "run": "r", "seq": 1, "flows": flows, "complete_before": iso(now)})[0] != 200
):
    verdict(2, "HARNESS: the input was refused")
if not within(20, lambda: call("/v1/status")[1]["final_before"] > iso(now - 200)):
    verdict(2, "HARNESS: no window became final")
time.sleep(3)
began = time.time()
code, answer = call("/v1/edges?callee=checkout", timeout=int(os.environ.get("WAIT", 15)))
took = time.time() - began
for i in range(70):  # Other people ask too, and give up.
    call("/v1/edges?callee=checkout&limit=%d" % (100 + i), timeout=0.1)
time.sleep(5)
print("status says healthy:", healthy(), "| whois:", str(call("/v1/whois?address=10.0.0.1", timeout=10))[:130])
if took > 5:
    verdict(1, "BUG: the callers of checkout took %.1f s, and gave %s" % (took, code or "no answer"))
if code != 200:
    verdict(2, "HARNESS: %s" % answer)
verdict(0, "OK: the callers of checkout took %.3f s: %s" % (took, [(e["caller"], e["via"]) for e in answer["edges"]]))
