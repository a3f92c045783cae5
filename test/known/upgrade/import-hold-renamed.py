#!/usr/bin/env python3
"""upgrade-8: an import that was interrupted under 0.2.0 is run again after the upgrade. It succeeds, and its first hold stays for ever.
$LEASEMAP_OLD is release 0.2.0; without it, commit 2c14773 is built from $SRC. CONTROL=1 makes the first try with the new release.
Uses PORT to PORT+22; about 60 s."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from datetime import datetime, timezone

LEASEMAP = os.environ["LEASEMAP"]
PORT = int(os.environ.get("PORT", 27720))
CONTROL = os.environ.get("CONTROL") == "1"
DIR, procs = tempfile.mkdtemp(prefix="leasemap-"), {}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@atexit.register
def clean():
    stop(*procs, sig=signal.SIGKILL)
    shutil.rmtree(DIR, ignore_errors=True)


def end(code, text):
    print(["PASS", "BUG", "HARNESS FAILED"][code] + ": " + text, flush=True)
    sys.exit(code)


def crashed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    clean()
    print("HARNESS FAILED:", repr(error), flush=True)
    os._exit(2)


sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: end(2, "stopped"))


def addr(slot):
    return "127.0.0.1:%d" % (PORT + slot)


def peer(slot):
    return "127.0.0.1:%d" % (PORT + 20 + slot)


def stamp(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def seconds(text):
    return datetime.fromisoformat(text[:19] + "+00:00").timestamp() if text else 0


def start(name, slot, *flags, peers=(0, 1, 2), program=LEASEMAP):
    procs[name] = subprocess.Popen(
        [
            program,
            "serve",
            "--data",
            os.path.join(DIR, name),
            "--name",
            name,
            "--listen",
            addr(slot),
            "--peer-listen",
            peer(slot),
            "--peers",
            ",".join(map(peer, peers)),
            *flags,
        ],
        stderr=open(os.path.join(DIR, name + ".log"), "a"),
    )


def stop(*names, sig=signal.SIGTERM):
    for name in names:
        procs[name].send_signal(sig)
    for name in names:
        procs.pop(name).wait()


def http(slot, path, body=None):
    request = urllib.request.Request("http://" + addr(slot) + path, None if body is None else json.dumps(body).encode())
    try:
        with opener.open(request, timeout=8) as r:
            return r.status, json.load(r)
    except urllib.error.HTTPError as e:
        return e.code, json.load(e)
    except OSError as e:
        return 0, {"error": str(e)}


def until(test, limit):
    deadline = time.time() + limit
    while not test():
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


def status(slot):
    return http(slot, "/v1/status")[1]


def healthy(*slots):
    return all(status(s).get("healthy") for s in slots)


def need(ok, what):
    if not ok:
        end(2, what)


def run(*args, program=LEASEMAP, limit=90):
    r = subprocess.run([program, *args], capture_output=True, text=True, timeout=limit)
    return r.returncode, (r.stdout + r.stderr).strip()


old = LEASEMAP if CONTROL else os.environ.get("LEASEMAP_OLD")
if not old:
    old = os.path.join(DIR, "old")
    subprocess.run('mkdir s && git -C "$SRC" archive 2c14773 | tar -xC s && go build -C s -o ../old ./cmd/leasemap', shell=True, check=True, cwd=DIR)
began = time.time() // 10 * 10 - 3600
files = [os.path.join(DIR, name) for name in ("leases.csv", "flows.csv")]
with open(files[0], "w") as f:
    f.write("kind,time,address,workload,service\n")
    f.writelines("acquire,%s,10.%d.%d.%d,w%d,s%d\n" % (stamp(began), i >> 16, i >> 8 & 255, i & 255, i, i % 50) for i in range(100000))
with open(files[1], "w") as f:
    f.write("time,src,dst\n")
    f.writelines("%s,10.0.0.%d:40000,10.0.1.1:80\n" % (stamp(began + 1 + i % 50), i % 200) for i in range(20000))


def boot(program):
    for slot, name in enumerate("abc"):
        start(name, slot, "--create", program=program)
    need(until(lambda: healthy(0, 1, 2), 60), "no cluster")


def holds():
    return [s["name"] for s in http(0, "/v1/sources?kind=leases")[1].get("sources", []) if s["state"] != "ended"]


boot(old)
procs["import"] = subprocess.Popen([old, "import", "--to", addr(0), *files], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
deadline = time.time() + 60
while not holds() and time.time() < deadline:
    time.sleep(0.005)
stop("import", sig=signal.SIGKILL)
time.sleep(1)
need(holds(), "the import was not interrupted")
stop(*"abc")
boot(LEASEMAP)
code, text = run("import", "--to", addr(0), *files)
need(code == 0, text)
if until(lambda: seconds(status(0).get("final_before")) >= began + 50, 40):
    end(0, "the import's windows are final")
print(text, "\nsettled_before", status(0)["settled_before"], "still held by", holds())
end(1, "the second run succeeded, and nothing settles: the first run's lease source has another name")
