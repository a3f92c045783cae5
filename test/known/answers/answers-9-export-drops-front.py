#!/usr/bin/env python3
"""answers-9: export leaves out the callers that are rejected at a front. Exit 1: the bug shows; 0: it does not; 2: the harness failed. CONTROL=1 leaves the trigger out."""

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
    # All of cart's calls are rejected at checkout's front. In the control they are rejected by checkout itself.
    t = int(time.time()) // 600 * 600 - 1800
    ip = {s: "10.0.0.%d" % i for i, s in enumerate(["cart", "web", "vip", "checkout"], 1)}
    leases([acquire(t - 60, a, s) for s, a in ip.items()] + [route(t - 60, "vip", 80, "checkout")], t)
    flows(
        [flow(t + s, ip["web"], ip["checkout"]) for s in range(300)]
        + [flow(t + s, ip["cart"], ip["checkout" if CONTROL else "vip"], failed=True) for s in range(300)],
        t + 300,
    )
    leases([], t + 300)
    wait("final_before", t + 300)
    span = ["--from", ts(t), "--to-time", ts(t + 300)]
    if "cart" not in cli("callers", "checkout", *span)[1]:
        raise RuntimeError("callers lacks cart")
    silent = []
    for form in ("csv", "dot", "grafana"):
        code, text = cli("export", "--callee", "checkout", "--format", form, *span)
        if form == "csv":
            print(text)
        if code == 0 and "cart" not in text and "WARNING" not in text:
            silent.append(form)
    return silent, "callers lists cart as failing; exports without it, with no warning and exit 0: %s" % silent


run(test)
