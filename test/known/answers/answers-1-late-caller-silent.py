#!/usr/bin/env python3
"""answers-1: a caller whose flows are late is missing, with no warning, at a gateway and behind one. Exit 1: the bug shows; 0: it does not; 2: the harness failed. CONTROL=1 leaves the trigger out."""

import calendar
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request

BIN = os.environ.get("LEASEMAP", "leasemap")
PORT = int(os.environ.get("PORT", "23000"))
CONTROL = os.environ.get("CONTROL") == "1"
WEB = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def ts(t):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def secs(s):
    return calendar.timegm(time.strptime(s[:19], "%Y-%m-%dT%H:%M:%S"))


def call(path, body=None, node=0, raw=False):
    for _ in range(100):
        try:
            data = None if body is None else json.dumps(body).encode()
            text = WEB.open("http://127.0.0.1:%d%s" % (PORT + node, path), data, 30).read().decode()
            return text if raw else json.loads(text)
        except urllib.error.HTTPError as e:
            if e.code not in (429, 503):
                raise RuntimeError("%s: %d %s" % (path, e.code, e.read()))
        except OSError:
            pass
        time.sleep(0.2)
    raise RuntimeError("no answer from " + path)


def ask(what, start=None, end=None, node=0, **q):
    if start is not None:
        q.update({"from": ts(start), "to": ts(end)})
    return call("/v1/%s?%s" % (what, urllib.parse.urlencode(q)), node=node)


def cli(*args):
    p = subprocess.run([BIN, *args, "--to", "127.0.0.1:%d" % PORT], capture_output=True, text=True, timeout=60)
    return p.returncode, p.stdout + p.stderr


def acquire(t, ip, service, role="service", workload=None):
    return {"kind": "acquire", "time": ts(t), "address": ip, "workload": workload or service + "-" + ip, "service": service, "role": role}


def route(t, service, port, backend, backend_port=80):
    return {"kind": "route", "time": ts(t), "service": service, "port": port, "backend": backend, "backend_port": backend_port}


def flow(t, src, dst, port=80, failed=False):
    return {"time": ts(t), "src": src + ":40000", "dst": "%s:%d" % (dst, port), "failed": failed}


def leases(events, complete):
    return call("/v1/leases", {"source": "sched", "events": events, "complete_before": ts(complete)})


SEQ = [0]


def flows(rows, complete):
    SEQ[0] += 1
    return call("/v1/flows", {"source": "probe", "run": "r", "seq": SEQ[0], "flows": rows, "complete_before": ts(complete)})


def wait(mark, t, limit=90):
    end = time.time() + limit
    while time.time() < end:
        a = ask("edges", t - 10, t, callee="(unattributed)")
        if secs(a[mark]) >= t and not a["stale"]:
            return
        time.sleep(0.2)
    raise RuntimeError("%s did not reach %s" % (mark, ts(t)))


def run(test, *flags):
    """test returns (shows, verdict)."""
    folder = tempfile.mkdtemp(prefix="answers-")
    try:
        subprocess.run([BIN, "up", "--dir", folder, "--port", str(PORT), *flags], check=True, capture_output=True, timeout=150)
        shows, verdict = test(folder)
        code, last = int(bool(shows)), ("BUG: " if shows else "OK: ") + verdict
    except Exception as e:
        code, last = 2, "HARNESS FAILED: %r" % e
    finally:
        subprocess.run([BIN, "down", "--dir", folder], capture_output=True)
        shutil.rmtree(folder, ignore_errors=True)
    print(last)
    sys.exit(code)


def test(_):
    # A second probe first reports after the windows have closed, so its flows are late (202). The control sends them in time.
    t = int(time.time()) // 600 * 600 - 1800
    ip = {s: "10.0.0.%d" % i for i, s in enumerate(["cart", "batch", "search", "web", "gw", "mesh", "checkout", "db", "ops", "api", "cache"], 1)}
    events = [acquire(t - 60, a, s, "gateway" if s in ("gw", "mesh") else "service") for s, a in ip.items()] + [route(t - 60, "gw", 443, "checkout")]
    usual = [flow(t + s, ip[a], ip[b], 443) for s in range(0, 180, 5) for a, b in (("cart", "gw"), ("gw", "checkout"), ("mesh", "db"), ("api", "cache"))]
    other = [flow(t + s, ip[a], ip[b], 443) for s in range(0, 180, 5) for a, b in (("batch", "gw"), ("search", "mesh"), ("ops", "api"))]

    def second():
        return call("/v1/flows", {"source": "probe-2", "run": "r", "seq": 1, "flows": other, "complete_before": ts(t + 180)})

    leases(events, t)
    flows(usual, t + 180)
    if CONTROL:
        second()
    leases([], t + 180)
    wait("final_before", t + 180)
    if not CONTROL and second()["status"] != "late":
        raise RuntimeError("the flows were not late")
    end = time.time() + 20
    while "batch" not in json.dumps(ask("edges", t, t + 180, callee="checkout")) and time.time() < end:
        time.sleep(0.2)
    time.sleep(1)
    silent = []
    for caller, what, q in (
        ("batch", "edges", {"callee": "checkout"}),
        ("batch", "hops", {"callee": "gw"}),
        ("batch", "edges", {"callee": "gw"}),
        ("batch", "edges", {"caller": "batch", "callee": "gw"}),
        ("batch", "blast", {"service": "gw"}),
        ("search", "edges", {"callee": "db"}),
        ("ops", "blast", {"service": "cache"}),
    ):
        a = ask(what, t, t + 180, **q)
        named, warnings = '"%s"' % caller in json.dumps(a), [w["code"] for w in a["warnings"]]
        print("%-6s %-38s names %s: %-5s warnings: %s" % (what, q, caller, named, warnings))
        if not named and not warnings:
            silent.append((what, q))
    code, text = cli("callers", "gw", "--from", ts(t), "--to-time", ts(t + 180), "--match", "batch")
    print("leasemap callers gw --match batch: exit %d\n%s" % (code, text))
    return silent, "%d answers lack a real caller and have no warning" % len(silent)


run(test)
