#!/usr/bin/env python3
"""answers-3: callers behind a failing relay that is not the last are not marked as hit. Exit 1: the bug shows; 0: it does not; 2: the harness failed. CONTROL=1 leaves the trigger out."""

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
    # web -> gw -> proxy -> checkout -> db, by routes. The proxy dies 2 minutes before the end, so all that gw relays fails.
    # The control lets checkout die instead, so that the failing relay is the last one.
    now = int(time.time())
    t = now - 320
    WEB_IP, GW, PROXY, CHECKOUT, DB = ("10.0.0.%d" % i for i in range(1, 6))
    events = [
        acquire(t - 60, WEB_IP, "web"),
        acquire(t - 60, GW, "gw", "gateway"),
        acquire(t - 60, PROXY, "proxy", "proxy"),
        acquire(t - 60, CHECKOUT, "checkout"),
        acquire(t - 60, DB, "db"),
        route(t - 60, "gw", 443, "proxy", 80),
        route(t - 60, "proxy", 80, "checkout", 80),
    ]
    rows = []
    for s in range(t, now):
        down = s >= now - 120
        rows += [flow(s, WEB_IP, GW, 443), flow(s, GW, PROXY, failed=down and not CONTROL), flow(s, CHECKOUT, DB)]
        if CONTROL or not down:
            rows.append(flow(s, PROXY, CHECKOUT, failed=down))
    leases(events, t)
    flows(rows, now)
    leases([], now)
    wait("settled_before", now // 10 * 10)

    def hit(**q):
        a = ask("edges", **q)
        found = [c for f in a["failing"] if f["ongoing"] for c in f.get("behind", [])]
        print(
            "edges %-45s hit: %s  edges: %s  warnings: %s"
            % (q, found, [(e["caller"], e["via"], e["failed"]) for e in a["edges"] if e["caller"] == "web"], [w["code"] for w in a["warnings"]])
        )
        return "web" in found

    def trouble(service):
        found = [d.get("trouble") for d in ask("blast", service=service)["ranked"]["services"] if d["service"] == "web"]
        print("blast %-10s web's trouble: %s" % (service, found))
        return found == ["hit"]

    others = [hit(), hit(caller="web"), hit(caller="web", callee="checkout"), trouble("db")]
    series = [entry for entry in call("/metrics/edges?callee=checkout", raw=True).splitlines() if entry.startswith("leasemap_edge_hit")]
    print("metrics:", series)
    own = [hit(callee="checkout"), trouble("checkout"), bool(series)]
    if not all(others):
        raise RuntimeError("no answer has web as hit")
    return not all(own), "four other answers mark web -> checkout as hit; checkout's callers, blast radius and metrics: %s" % own


run(test)
