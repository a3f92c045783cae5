#!/usr/bin/env python3
"""Two clusters have pods at one address, so it has no owner. East's pod calls its database. 20 s later east's source is restarted with --cluster and
--local, as the warning and the manual say. CONTROL=1: it is restarted with the same settings."""

import atexit
import json
import os
import shutil
import signal
import ssl
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from datetime import datetime, timezone

# Needs etcd, kube-apiserver and openssl in $PATH. The script plays the kubelet, and posts the flows. DELAY=25s is quicker.
LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, CONTROL, DELAY = int(os.environ.get("PORT", 25000)), os.environ.get("CONTROL") == "1", os.environ.get("DELAY", "95s")
D, kids, flows, lock = tempfile.mkdtemp(), [], [], threading.Lock()
TO, TOKEN, KUBE, ETCD = f"127.0.0.1:{PORT}", os.urandom(8).hex(), f"https://127.0.0.1:{PORT + 5}", f"http://127.0.0.1:{PORT + 6}"


def cleanup():
    for k in kids:
        k.kill()
        k.wait()
    sp.run([LM, "down", "--dir", D + "/map"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


def broken(*e):
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


sys.excepthook = broken
atexit.register(cleanup)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def start(log, *a):
    kids.append(sp.Popen(a, stdout=sp.DEVNULL, stderr=open(f"{D}/{log}.log", "a")))
    return kids[-1]


def iso(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def second(t):
    return iso(t)[:19] + "Z"


def until(what, test, seconds=90):
    for _ in range(seconds * 4):
        try:
            if got := test():
                return got
        except OSError:
            pass
        time.sleep(0.25)
    raise TimeoutError(what)


def api(path, body=None):
    return json.load(urllib.request.urlopen(f"http://{TO}/v1/{path}", body and json.dumps(body).encode(), 20))


def leasemap(*a):
    return sp.run([LM, *a], check=True, capture_output=True, text=True).stdout


def up():
    leasemap("up", "--dir", D + "/map", "--port", str(PORT))


def k8s(method, path, body=None):
    "A path with no leading slash is of the core group, in the namespace default."
    path = path if path[0] == "/" else "/api/v1/namespaces/default/" + path
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    r = urllib.request.Request(KUBE + path, body and json.dumps(body).encode(), {"Authorization": "Bearer " + TOKEN, "Content-Type": kind}, method=method)
    return json.load(urllib.request.urlopen(r, timeout=10, context=ssl._create_unverified_context()))


def apiserver(*more):
    return start(
        "apiserver",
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
        str(PORT + 5),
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
        *more,
    )


def kubeconfig(name, server):
    json.dump(
        {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "c",
            "contexts": [{"name": "c", "context": {"cluster": "c", "user": "c"}}],
            "clusters": [{"name": "c", "cluster": {"server": server, "certificate-authority": D + "/apiserver.crt"}}],
            "users": [{"name": "c", "user": {"token": TOKEN}}],
        },
        open(f"{D}/{name}", "w"),
    )


def sender():
    for seq in range(1, 5000):
        with lock:
            batch, flows[:], now = flows[:], [], time.time()
        for _ in range(600):
            time.sleep(0.4)
            try:
                api("flows", {"source": "flows", "run": "r", "seq": seq, "complete_before": iso(now), "flows": batch})
                break
            except Exception:
                pass


def begin():
    sp.run(["openssl", "genrsa", "-out", D + "/key", "2048"], check=True, capture_output=True)
    open(D + "/tokens", "w").write(TOKEN + ",admin,admin,system:masters\n")
    kubeconfig("kubeconfig", KUBE)
    start(
        "etcd",
        "etcd",
        "--data-dir",
        D + "/etcd",
        "--listen-client-urls",
        ETCD,
        "--advertise-client-urls",
        ETCD,
        "--listen-peer-urls",
        f"http://127.0.0.1:{PORT + 7}",
        "--experimental-watch-progress-notify-interval",
        "1s",
    )
    server = apiserver()
    up()
    until("the API server", lambda: k8s("GET", "services/kubernetes"))
    threading.Thread(target=sender, daemon=True).start()
    return server


def agent(*more, config="kubeconfig", to=TO):
    return start("agent", AGENT, "kubernetes", "--dir", D + "/dir", "--to", to, "--source", "k8s", "--kubeconfig", f"{D}/{config}", "--delay", DELAY, *more)


def stop(p, how=signal.SIGTERM):
    p.send_signal(how)
    p.wait()


def create(name, app, route=None, node="n1", init=False):
    notes = {} if route is None else {"leasemap/role": "gateway", "leasemap/routes": route}
    k8s(
        "POST",
        "pods",
        {
            "metadata": {"name": name, "labels": {"app": app}, "annotations": notes},
            "spec": {"nodeName": node, "containers": [{"name": "c", "image": "i"}], "initContainers": [{"name": "init", "image": "i"}] * init},
        },
    )


def running(t):
    return {"running": {"startedAt": second(t)}}


def exited(a, b, code=0):
    return {"terminated": {"startedAt": second(a), "finishedAt": second(b), "exitCode": code}}


def container(state, name="c", restarts=0, last=None):
    return {"name": name, "image": "i", "imageID": "", "ready": "running" in state, "restartCount": restarts, "state": state, "lastState": last or {}}


def status(name, ip, main, init=None, phase="Running", **more):
    ready = [{"type": "Ready", "status": str(main["ready"]), "lastTransitionTime": second(time.time())}]
    k8s(
        "PATCH",
        f"pods/{name}/status",
        {
            "status": {
                "phase": phase,
                "podIP": ip,
                "podIPs": ip and [{"ip": ip}],
                "conditions": ready,
                "containerStatuses": [main],
                "initContainerStatuses": init and [init],
                **more,
            }
        },
    )


def run(name, app, ip, route=None, node="n1"):
    t = time.time()
    create(name, app, route, node)
    status(name, ip, container(running(t)), startTime=second(t))
    return t


def end(name, ip, started):
    "A graceful deletion, as a kubelet completes it."
    k8s("DELETE", "pods/" + name)
    status(name, ip, container(exited(started, time.time())), phase="Succeeded")
    k8s("DELETE", f"pods/{name}?gracePeriodSeconds=0")


def owner(ip):
    return api("whois?address=" + ip).get("service")


def await_owner(ip, service):
    until(f"{ip} to be {service}", lambda: owner(ip) == service)


def next_window():
    time.sleep(10.2 - time.time() % 10)


def calls(src, dst, failed=False):
    "Ten calls in two seconds."
    t = time.time()
    for i in range(10):
        with lock:
            flows.append({"time": iso(time.time()), "src": f"{src}:{40000 + i}", "dst": dst, "failed": failed})
        time.sleep(0.2)
    return t, time.time()


def final(t0, t1, more=""):
    "Waits until the range is final. Returns its edges, and its notices."

    def ask():
        a = api(f"edges?from={iso(t0)}&to={iso(t1)}{more}")
        return a if a["windows"] and all(w["state"] == "final" for w in a["windows"]) else time.sleep(0.75)

    a = until("final windows", ask)
    edges = {e["caller"] + " -> " + e["callee"]: e["flows"] for e in a["edges"]}
    notices = sorted({n if isinstance(n, str) else n["code"] for w in a["windows"] for n in w.get("notices") or []})
    print("final edges:", edges, "notices:", notices, "warnings:", [w["code"] for w in a.get("warnings") or []])
    return edges, notices


def verdict(bad, text):
    for line in open(D + "/agent.log"):
        if ("WARN" in line or "ERROR" in line) and "not listed yet" not in line:
            print("agent:", line.strip()[:200])
    print("BUG: " + text if bad else "OK: the bug did not show")
    sys.exit(int(bool(bad)))


begin()
EAST, WEST = KUBE, f"https://127.0.0.1:{PORT + 8}"
apiserver("--secure-port", str(PORT + 8), "--etcd-prefix", "/west", "--service-cluster-ip-range", "10.97.0.0/16")
kubeconfig("west", WEST)
run("cart", "cart", "10.244.0.7")
run("db", "db", "10.9.0.5")
KUBE = WEST
until("west", lambda: k8s("GET", "services/kubernetes"))
run("mail", "mail", "10.244.0.7")
run("mark", "mark", "10.9.0.6")


def source(name, config, *more):
    return start("agent", AGENT, "kubernetes", "--dir", f"{D}/dir-{name}", "--to", TO, "--kubeconfig", f"{D}/{config}", "--delay", DELAY, *more)


east = source("east", "kubeconfig")
source("west", "west")
await_owner("10.9.0.5", "default/db")
await_owner("10.9.0.6", "default/mark")
next_window()
t0, t1 = calls("10.244.0.7", "10.9.0.5:5432")
time.sleep(min(20, float(DELAY[:-1]) / 2))
stop(east)
source("east", "kubeconfig", *([] if CONTROL else ["--cluster", "east", "--local", "10.244.0.0/16"]))
edges, notices = final(t0, t1)
verdict("default/mail -> default/db" in edges, "east's calls from before the change are final as those of west's pod")
