#!/usr/bin/env python3
"""answers-12: when shards are added, one ghost among a proxy's hops cuts off all its callers. It takes about 4 minutes. Exit 1: the bug shows; 0: it does not; 2: the harness failed. CONTROL=1 leaves the trigger out."""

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


def test(folder):
    # web -> proxy -> checkout, steadily and in real time, with leases 100 s behind. One ghost hop, proxy -> other, is in each open window.
    # The cluster grows from 3 to 19 nodes, which adds shards; the control stays at 3. It takes about 4 minutes.
    ip = {s: "10.0.0.%d" % i for i, s in enumerate(["web", "proxy", "checkout", "other"], 1)}
    if not CONTROL:
        subprocess.run([BIN, "up", "--dir", folder, "--nodes", "19"], check=True, capture_output=True, timeout=150)
    start = int(time.time())
    sent = start - 300

    # Each ghost comes from a proxy's old address, whose next tenant is told 90 s late.
    def old(w):
        return "10.1.%d.%d" % (w // 10 % 1000 // 250, w // 10 % 250 + 1)

    leases(
        [acquire(sent - 60, a, s, "proxy" if s == "proxy" else "service") for s, a in ip.items()]
        + [acquire(sent - 60, old(w), "proxy", "proxy") for w in range(sent, start + 400, 10)],
        sent,
    )
    told, checked = sent // 10 * 10, 0
    while time.time() < start + 235:
        now = int(time.time())
        rows = [flow(s, ip[a], ip[b]) for s in range(sent, now) for a, b in (("web", "proxy"), ("proxy", "checkout"))]
        flows(rows + [flow(s, old(s), ip["other"]) for s in range(sent, now) if s % 10 == 0], now)
        sent = now
        due = list(range(told, now - 90, 10))
        told += 10 * len(due)
        leases([acquire(w, old(w), "job") for w in due], now - 100)
        time.sleep(2)
        end = now // 10 * 10
        a = ask("edges", end - 10, end, callee="checkout")
        if a["stale"] or secs(a["settled_before"]) < now - 130:
            continue
        checked += 1
        if not a["edges"]:
            time.sleep(2)
            a = ask("edges", end - 10, end, callee="checkout")
            print("callers", a["edges"], "quiet", a["quiet_callers"], "possible", a["possible_callers"], "warnings", [w["code"] for w in a["warnings"]])
            print("web's callees", [(e["callee"], e["unresolved"], e["confirmed"]) for e in ask("edges", end - 10, end, caller="web")["edges"]])
            if not a["edges"]:
                return True, "%d s after the growth, one ghost cut web off from checkout (%d earlier answers had it)" % (now - start, checked - 1)
    if checked < 20:
        raise RuntimeError("too few fresh answers")
    return False, "web stayed a caller in %d answers" % checked


run(test)
