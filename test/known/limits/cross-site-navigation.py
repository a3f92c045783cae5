#!/usr/bin/env python3
"""limits-5: a page of another site drives the admin paths of a loopback cluster. Needs chromium."""

import atexit
import datetime
import http.client
import http.server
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


boot()
call("/v1/leases", {"source": "a", "events": [acquire(time.time() - 900, "10.0.0.2", "checkout")], "complete_before": iso(time.time())})
call("/v1/flows", {"source": "p", "flows": [], "complete_before": iso(time.time())})
target = "http://127.0.0.1:%d%s" % (PORT, "/" if CONTROL else "/debug/pprof/profile?seconds=600")


class Site(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(("<script>location = %s</script>" % json.dumps(target)).encode())

    def log_message(self, *_):
        pass


def get(path, **headers):
    c = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
    c.request("GET", path, headers={k.replace("_", "-"): v for k, v in headers.items()})
    r = c.getresponse()
    return r.status, r.read()


site = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 19), Site)
threading.Thread(target=site.serve_forever, daemon=True).start()
# To a browser, localhost and 127.0.0.1 are different sites.
browser = subprocess.Popen(
    [
        "chromium",
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--disable-background-networking",
        "--disable-component-update",
        "--no-first-run",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1",
        "--user-data-dir=" + DIR + "/browser",
        "--dump-dom",
        "--timeout=20000",
        "http://localhost:%d/" % (PORT + 19),
    ],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
    start_new_session=True,
)
running = within(12, lambda: b"pprof.Profile" in get("/debug/pprof/goroutine?debug=1")[1])
code, text = get("/debug/pprof/profile?seconds=1")
print("the operator's own profile:", code, text[:70] if code != 200 else "")
code, text = get("/v1/backup", Sec_Fetch_Site="cross-site", Sec_Fetch_Mode="navigate", Sec_Fetch_Dest="document")
print("a backup that is marked as cross-site:", code, len(text), "bytes")
os.killpg(browser.pid, 9)
if running:
    verdict(1, "BUG: a page of another site has started a 600 s CPU profile on the node")
verdict(0, "OK: the page started nothing")
