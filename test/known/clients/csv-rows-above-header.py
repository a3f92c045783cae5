#!/usr/bin/env python3
# Up to 49 data rows above a CSV's first header (the new tail of one log joined to the next log) are dropped as
# title rows, with no note. CONTROL=1 puts a header above them too.

import datetime
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

PORT = int(os.environ.get("PORT", 24000))

LM = os.environ.get("LEASEMAP", "leasemap")
CONTROL = os.environ.get("CONTROL") == "1"
TO = "127.0.0.1:%d" % PORT
TMP = tempfile.mkdtemp()
DONE = threading.Event()
KIDS = []


def ts(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def secs(s):
    return datetime.datetime.fromisoformat(s.replace("Z", "+00:00")).timestamp() if s else 0


def call(path, body=None):
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://" + TO + path, data, 10) as r:
        return json.load(r)


def lm(*a):
    r = subprocess.run([LM, *a], capture_output=True, text=True, cwd=TMP, timeout=150)
    return r.returncode, (r.stdout + r.stderr).strip()


def up(*flags):
    rc, out = lm("up", "--dir", "c", "--port", str(PORT), *flags)
    assert rc == 0, out


def write(name, text):
    with open(os.path.join(TMP, name), "w") as f:
        f.write(text)


def edges(a, b):
    return call("/v1/edges?from=%s&to=%s" % (ts(a), ts(b)))


def final(ans):
    return secs(ans.get("watermarks", ans).get("final_before"))


def total(ans):
    return sum(e["flows"] for e in ans["edges"])


def every(gap, f):
    def loop():
        for _ in range(2000):
            try:
                f()
            except Exception:
                pass
            if DONE.wait(gap):
                return

    f()
    threading.Thread(target=loop, daemon=True).start()


def finish(main):
    try:
        bug, text = main()
        code = 1 if bug else 0
        text = ("BUG: " if bug else "OK: ") + text
    except BaseException as e:
        traceback.print_exc()
        code, text = 2, "HARNESS FAILED: %r" % e
    DONE.set()
    for k in KIDS:
        k.kill()
    lm("down", "--dir", "c")
    shutil.rmtree(TMP, ignore_errors=True)
    print(text)
    sys.exit(code)


LEASES = "kind,time,address,workload,service\nacquire,T0,10.0.0.1,cart-1,cart\nacquire,T0,10.0.0.2,db-1,db\n"


def load(**files):
    """Imports the files into a new cluster, and returns what the import printed and the final edges."""
    up()
    t0 = int(time.time()) // 10 * 10 - 3600
    for name, text in files.items():
        for i in range(10):
            text = text.replace("T%d" % i, "@%d@" % i)
        for i in range(10):
            text = text.replace("@%d@" % i, ts(t0 + i))
        write(name + ".csv", text)
    rc, out = lm("import", "--to", TO, *[name + ".csv" for name in files])
    print("import: exit %d\n%s" % (rc, out))
    if rc:
        return out, None
    for _ in range(60):
        a = edges(t0, t0 + 10)
        if final(a) >= t0 + 10:
            return out, [(e["caller"], e["callee"], e["flows"], e.get("failed", 0)) for e in a["edges"]]
        time.sleep(0.5)
    raise Exception("never final")


def main():
    def rows(first, n):
        return "".join("T1,10.0.0.1:%d,10.0.0.2:443\n" % (first + i) for i in range(n))

    out, got = load(leases=LEASES, flows=("time,src,dst\n" if CONTROL else "") + rows(50000, 40) + "time,src,dst\n" + rows(51000, 10))
    want = [("cart", "db", 50, 0)]
    return got not in (want, None) and "note:" not in out, "final edges (caller, callee, flows, failed) %s, expected %s or a note" % (got, want)


finish(main)
