#!/usr/bin/env python3
"""A kubelet reports a gateway's new pod, which has a new route, about 20 s late. CONTROL=1: it reports at once."""

import atexit
import json
import os
import shutil
import ssl
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from datetime import datetime, timezone

LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, CONTROL = int(os.environ.get("PORT", 25000)), os.environ.get("CONTROL") == "1"
D, kids = tempfile.mkdtemp(), []


def broken(*e):
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


def cleanup():
    for k in kids:
        k.kill()
        k.wait()
    sp.run([LM, "down", "--dir", D + "/c"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


sys.excepthook = broken
atexit.register(cleanup)


def start(*a, **k):
    kids.append(sp.Popen(a, stderr=open(D + "/log", "a"), **k))
    return kids[-1]


def iso(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def api(path, body=None):
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/{path}", body and json.dumps(body).encode(), 20))


def up():
    sp.run([LM, "up", "--dir", D + "/c", "--port", str(PORT)], check=True, capture_output=True)


def final(t0, t1):
    "Waits until the range is final, prints it, and returns its edges and its notices."
    for _ in range(200):
        a = api(f"edges?from={iso(t0)}&to={iso(t1)}")
        if a["windows"] and all(w["state"] == "final" for w in a["windows"]):
            break
        time.sleep(1)
    else:
        raise TimeoutError(open(D + "/log").read()[-2000:] + str(a))
    edges = {(e["caller"], e["callee"]): e["flows"] for e in a["edges"]}
    notices = [n for w in a["windows"] for n in w.get("notices") or []]
    print("final edges:", edges, "\nnotices:", notices, "warnings:", [w["code"] for w in a.get("warnings") or []])
    return edges, notices


def verdict(bad, text):
    print("BUG: " + text if bad else "OK: the final edges are true")
    sys.exit(int(bool(bad)))


flows, lock = [], threading.Lock()


def call(src, dst):
    with lock:
        flows.append({"time": iso(time.time()), "src": src + ":40000", "dst": dst})


def sender():
    for seq in range(1, 900):
        with lock:
            batch, flows[:], now = flows[:], [], time.time()
        for _ in range(600):
            time.sleep(0.3)
            try:
                api("flows", {"source": "flows", "run": "r", "seq": seq, "complete_before": iso(now), "flows": batch})
                break
            except Exception:
                pass


def calls(n, src, dst):
    t = time.time()
    for _ in range(n):
        call(src, dst)
        time.sleep(0.3)
    return t, time.time()


def write(text):
    open(D + "/new", "w").write(text)
    os.replace(D + "/new", D + "/file")


def await_owner(ip, service):
    for _ in range(120):
        try:
            if service in json.dumps(api("whois?address=" + ip)):
                return
        except OSError:
            pass
        time.sleep(0.5)
    raise TimeoutError(open(D + "/log").read()[-2000:])


TOKEN, KUBE, ETCD = os.urandom(8).hex(), f"https://127.0.0.1:{PORT + 60}", f"http://127.0.0.1:{PORT + 61}"


def k8s(method, path, body=None):
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    r = urllib.request.Request(
        KUBE + "/api/v1/namespaces/default/" + path,
        body and json.dumps(body).encode(),
        {"Authorization": "Bearer " + TOKEN, "Content-Type": kind},
        method=method,
    )
    return json.load(urllib.request.urlopen(r, timeout=10, context=ssl._create_unverified_context()))


def kubernetes():
    "Starts etcd and kube-apiserver from $PATH. This script plays the kubelet."
    sp.run(["openssl", "genrsa", "-out", D + "/key", "2048"], check=True, capture_output=True)
    open(D + "/tokens", "w").write(TOKEN + ",admin,admin,system:masters\n")
    start(
        "etcd",
        "--data-dir",
        D + "/etcd",
        "--listen-client-urls",
        ETCD,
        "--advertise-client-urls",
        ETCD,
        "--listen-peer-urls",
        f"http://127.0.0.1:{PORT + 62}",
        "--experimental-watch-progress-notify-interval",
        "1s",
    )
    start(
        "kube-apiserver",
        "--etcd-servers",
        ETCD,
        "--cert-dir",
        D,
        "--bind-address",
        "127.0.0.1",
        "--advertise-address",
        "127.0.0.1",
        "--secure-port",
        str(PORT + 60),
        "--endpoint-reconciler-type",
        "none",
        "--service-cluster-ip-range",
        "10.96.0.0/16",
        "--token-auth-file",
        D + "/tokens",
        "--disable-admission-plugins",
        "ServiceAccount",
        "--service-account-issuer",
        "test",
        "--service-account-key-file",
        D + "/key",
        "--service-account-signing-key-file",
        D + "/key",
    )
    json.dump(
        {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "c",
            "contexts": [{"name": "c", "context": {"cluster": "c", "user": "c"}}],
            "clusters": [{"name": "c", "cluster": {"server": KUBE, "certificate-authority": D + "/apiserver.crt"}}],
            "users": [{"name": "c", "user": {"token": TOKEN}}],
        },
        open(D + "/kubeconfig", "w"),
    )
    up()
    for _ in range(120):
        try:
            return k8s("GET", "services/kubernetes")
        except OSError:
            time.sleep(0.5)
    raise TimeoutError(open(D + "/log").read()[-2000:])


def second(t):
    return iso(t)[:19] + "Z"


def create(name, app, route=None):
    notes = {"leasemap/role": "gateway", "leasemap/routes": route} if route else {}
    k8s(
        "POST",
        "pods",
        {"metadata": {"name": name, "labels": {"app": app}, "annotations": notes}, "spec": {"nodeName": "n1", "containers": [{"name": "c", "image": "i"}]}},
    )


def report(name, ip, started, finished=None):
    state = (
        {"terminated": {"startedAt": second(started), "finishedAt": second(finished), "exitCode": 0}}
        if finished
        else {"running": {"startedAt": second(started)}}
    )
    k8s(
        "PATCH",
        f"pods/{name}/status",
        {
            "status": {
                "phase": "Succeeded" if finished else "Running",
                "podIP": ip,
                "podIPs": [{"ip": ip}],
                "startTime": second(started),
                "containerStatuses": [{"name": "c", "image": "i", "imageID": "", "ready": not finished, "restartCount": 0, "state": state}],
            }
        },
    )


def source(port):
    start(
        AGENT,
        "kubernetes",
        "--dir",
        D + "/a",
        "--to",
        f"127.0.0.1:{port}",
        "--kubeconfig",
        D + "/kubeconfig",
        "--service-label",
        "app",
        "--delay",
        os.environ.get("DELAY", "95s"),
    )


kubernetes()
threading.Thread(target=sender, daemon=True).start()
began = time.time()
for name, ip in (("web", "10.1.0.2"), ("old", "10.1.0.5"), ("new", "10.1.0.6")):
    create(name, name)
    report(name, ip, began)
create("edge-1", "edge", "443=old:8080")
report("edge-1", "10.1.0.8", began)
source(PORT)
await_owner("10.1.0.8", "edge")
time.sleep(2)
create("edge-2", "edge", "443=new:8080")
started = time.time()
if CONTROL:
    report("edge-2", "10.1.0.9", started)
time.sleep(2)
time.sleep(10.2 - time.time() % 10)
t0, _ = calls(10, "10.1.0.2", "10.1.0.9:443")
_, t1 = calls(10, "10.1.0.9", "10.1.0.6:8080")
time.sleep(16 - time.time() % 10)
if not CONTROL:
    report("edge-2", "10.1.0.9", started)
    print("reported %.0f s late" % (time.time() - started))
edges, notices = final(t0, t1)
verdict(edges.get(("default/web", "default/old")) and not notices, "calls that the gateway sent to new are final as web -> old, with no notice")
