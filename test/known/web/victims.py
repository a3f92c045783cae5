#!/usr/bin/env python3
"""victims.py refused|bystander|front|rare: outages whose victims are listed wrongly. CONTROL=1 leaves the trigger out."""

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


CART, CRON, LB, PAY = ("10.0.0.%d" % i for i in range(1, 5))


def play(role, second, lag=0):
    """Plays an hour whose last minute is an outage. second(s, age, down) gives one second's flows."""
    now = int(time.time())
    t = now - 3600
    events = [acquire(t - 60, CART, "cart"), acquire(t - 60, CRON, "cron"), acquire(t - 60, LB, "pay-lb", role), acquire(t - 60, PAY, "pay")]
    if role == "service":
        events.append(route(t - 60, "pay-lb", 80, "pay"))
    leases(events, t)
    flows([f for s in range(t, now) for f in second(s, now - s, s >= now - 60)], now)
    leases([], now - lag)
    wait("settled_before", (now - lag) // 10 * 10)


def victims(since):
    rows = [f for f in ask("edges", callee="pay", since=since)["failing"] if f["ongoing"] and f["confirmed"]]
    return sorted({name for f in rows for name in [f["caller"], *f.get("behind", [])]})


def refused(_):
    "pay dies, and its proxy refuses cart. In the control the proxy takes the calls, and its own fail."

    def second(s, age, down):
        if not down or CONTROL:
            return [flow(s, CART, LB), flow(s, LB, PAY, failed=down)]
        return [flow(s, CART, LB, failed=True)]

    play("proxy", second)
    return "cart" not in victims("5m"), "pay's victims are %s" % victims("5m")


def bystander(_):
    "cron last called through the proxy half an hour before the outage. In the control it never did."

    def second(s, age, down):
        return [flow(s, CART, LB), flow(s, LB, PAY, failed=down)] + [flow(s, CRON, LB)] * (1800 < age < 1860 and not CONTROL)

    play("proxy", second)
    if "cart" not in victims("1h"):
        return True, "cart is not a victim"
    return "cron" in victims("1h"), "pay's victims are %s" % victims("1h")


def front(_):
    "cart has called pay for an hour, and is now rejected at its front. Leases are 85 s behind, or prompt in the control."
    play("service", lambda s, age, down: [flow(s, CART, LB, failed=True) if down else flow(s, CART, PAY)], 0 if CONTROL else 85)
    return "cart" not in victims("5m"), "pay's confirmed victims are %s" % victims("5m")


def rare(_):
    "cart calls each 10 s, or each second in the control, and all of its last minute's calls failed."
    play("proxy", lambda s, age, down: [flow(s, CRON, PAY)] + [flow(s, CART, PAY, failed=down)] * (CONTROL or s % 10 == 3))
    short, long = victims("5m"), victims("1h")
    return not short == long == ["cart"], "failing now: %s over 5 minutes, and %s over an hour" % (short, long)


run({"refused": refused, "bystander": bystander, "front": front, "rare": rare}[sys.argv[1]])
