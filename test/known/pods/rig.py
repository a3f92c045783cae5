"""A real map, etcd and kube-apiserver on loopback. The scripts play the kubelets, and post the flows.

Needs $LEASEMAP and $LEASEMAP_AGENT, and etcd, kube-apiserver, kube-controller-manager and openssl in $PATH.
$PORT to $PORT+299 are used. $DELAY is the source's --delay, shortened so that windows are final sooner."""

import atexit
import collections
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from datetime import datetime, timezone

LM, AGENT, PORT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"], int(os.environ.get("PORT", 24000))
CONTROL, DELAY = os.environ.get("CONTROL") == "1", os.environ.get("DELAY", "30s")
D, TO, TOKEN = tempfile.mkdtemp(), f"127.0.0.1:{PORT}", os.urandom(8).hex()
kids, flows, lock = [], [], threading.Lock()
TLS = ssl._create_unverified_context()


def cleanup():
    for k in kids:
        k.kill()
        k.wait()
    for name in os.listdir(D):
        if name.startswith("map"):
            sp.run([LM, "down", "--dir", f"{D}/{name}"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


def broken(*e):
    traceback.print_exception(*e)
    show_logs()
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


sys.excepthook = broken
atexit.register(cleanup)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def start(log, *a):
    kids.append(sp.Popen(a, stdout=sp.DEVNULL, stderr=open(f"{D}/{log}.log", "a")))
    return kids[-1]


def stop(p, how=signal.SIGTERM):
    p.send_signal(how)
    p.wait()


def iso(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def second(t):
    return iso(t)[:19] + "Z"


def until(what, test, seconds=120):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if got := test():
                return got
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.25)
    raise TimeoutError(what)


def next_window():
    "Sleeps until a window starts, and returns that time."
    t = time.time() // 10 * 10 + 10
    time.sleep(t - time.time() + 0.01)
    return t


# The map.


def api(path, body=None, to=TO):
    return json.load(urllib.request.urlopen(f"http://{to}/v1/{path}", body and json.dumps(body).encode(), 20))


def leasemap(*a, check=True):
    r = sp.run([LM, *a], capture_output=True, text=True)
    if check and r.returncode:
        raise RuntimeError(f"leasemap {a}: {r.stdout}{r.stderr}")
    return r.stdout + r.stderr + ("" if check else f"(exit {r.returncode})")


def up(name="map"):
    leasemap("up", "--dir", f"{D}/{name}", "--port", str(PORT))


def down(name="map"):
    leasemap("down", "--dir", f"{D}/{name}")


def sender():
    for seq in range(1, 5000):
        time.sleep(0.5)
        with lock:
            batch, flows[:], now = flows[:], [], time.time()
        until("the map", lambda: api("flows", {"source": "flows", "run": "r", "seq": seq, "complete_before": iso(now), "flows": batch}), 300)


def start_map():
    up()
    threading.Thread(target=sender, daemon=True).start()


def call(src, dst, failed=False):
    with lock:
        flows.append({"time": iso(time.time()), "src": src + ":40000", "dst": dst, **({"failed": True} if failed else {})})


def calls(seconds, *pairs, failed=False):
    "Makes two calls a second for each pair of a source and a destination."
    for _ in range(int(seconds * 2)):
        for src, dst in pairs:
            call(src, dst, failed)
        time.sleep(0.5)


def owner(ip):
    return api("whois?address=" + ip).get("service")


def await_owner(ip, service, seconds=120):
    until(f"{ip} to be {service}", lambda: owner(ip) == service, seconds)


def answer(t0, t1, more=""):
    "Waits until the range is final, and returns the answer about its edges."

    def ask():
        a = api(f"edges?limit=0&from={iso(t0)}&to={iso(t1)}{more}")
        return a if a["windows"] and all(w["state"] == "final" for w in a["windows"]) else time.sleep(0.75)

    return until("final windows", ask, 240)


def notices_of(a):
    return sorted({n if isinstance(n, str) else n["code"] for w in a["windows"] for n in w.get("notices") or []})


def final(t0, t1, more=""):
    "Returns the final edges of a range, and its notices."
    a, edges = answer(t0, t1, more), collections.Counter()
    for e in a["edges"]:
        edges[e["caller"].removeprefix("default/"), e["callee"].removeprefix("default/")] += e["flows"]
    print("final edges:", dict(edges), "notices:", notices_of(a), "warnings:", [w["code"] for w in a.get("warnings") or []])
    return edges, notices_of(a)


def static(text, *more, name="static"):
    "Starts a static source. With no text, its file is left as it is."
    if text:
        write_file(text, name)
    return start("agent-" + name, AGENT, "static", "--dir", f"{D}/{name}-dir", "--to", TO, "--source", name, *more, f"{D}/{name}.txt")


def write_file(text, name="static"):
    with open(f"{D}/new", "w") as f:
        f.write(text)
    os.rename(f"{D}/new", f"{D}/{name}.txt")


def show_logs():
    for name in sorted(os.listdir(D)):
        if name.startswith("agent-"):
            for line in [x for x in open(f"{D}/{name}") if "INFO" not in x and "not listed yet" not in x][:6]:
                print(name[:-4] + ":", line.strip()[:220])


def verdict(bad, text):
    show_logs()
    print("BUG: " + text if bad else "OK: the bug did not show")
    sys.exit(int(bool(bad)))


# Kubernetes.


def running(t):
    return {"running": {"startedAt": second(t)}}


def exited(a, b, code=0):
    return {"terminated": {"startedAt": second(a), "finishedAt": second(b), "exitCode": code}}


def waiting(reason):
    return {"waiting": {"reason": reason}}


def container(state, name="c", restarts=0, last=None):
    return {"name": name, "image": "i", "imageID": "", "ready": "running" in state, "restartCount": restarts, "state": state, "lastState": last or {}}


class Kube:
    def __init__(self, name="k8s", index=0, services="10.96.0.0/16", notices="5s"):
        self.name, self.dir, self.port, self.services = name, f"{D}/{name}", PORT + 200 + 10 * index, services
        self.url, self.etcd = f"https://127.0.0.1:{self.port}", f"http://127.0.0.1:{self.port + 1}"
        os.makedirs(self.dir, exist_ok=True)
        sp.run(["openssl", "genrsa", "-out", self.dir + "/key", "2048"], check=True, capture_output=True)
        with open(self.dir + "/tokens", "w") as f:
            f.write(TOKEN + ",admin,admin,system:masters\n")
        self.config("direct", self.url)
        peer = f"http://127.0.0.1:{self.port + 2}"
        self.store = start(
            "etcd",
            "etcd",
            "--data-dir",
            self.dir + "/etcd",
            "--listen-client-urls",
            self.etcd,
            "--advertise-client-urls",
            self.etcd,
            "--listen-peer-urls",
            peer,
            "--initial-advertise-peer-urls",
            peer,
            "--initial-cluster",
            "default=" + peer,
            "--unsafe-no-fsync",
            "--experimental-watch-progress-notify-interval",
            notices,
        )
        self.serve()

    def serve(self):
        key = self.dir + "/key"
        self.server = start(
            "apiserver",
            "kube-apiserver",
            "--etcd-servers",
            self.etcd,
            "--cert-dir",
            self.dir,
            "--bind-address",
            "127.0.0.1",
            "--advertise-address",
            "127.0.0.1",
            "--secure-port",
            str(self.port),
            "--endpoint-reconciler-type",
            "none",
            "--service-cluster-ip-range",
            self.services,
            "--token-auth-file",
            self.dir + "/tokens",
            "--disable-admission-plugins",
            "ServiceAccount",
            "--service-account-issuer",
            "test",
            "--service-account-key-file",
            key,
            "--service-account-signing-key-file",
            key,
        )

    def ready(self):
        until("the API server", lambda: self("GET", "services/kubernetes"))
        return self

    def forget_history(self):
        "The API server compacts its history every 5 minutes. This stands for that wait."
        at = self("GET", "pods?limit=1")["metadata"]["resourceVersion"]
        urllib.request.urlopen(self.etcd + "/v3/kv/compaction", json.dumps({"revision": at}).encode())
        stop(self.server, signal.SIGKILL)
        self.serve()
        self.ready()

    def controllers(self, names):
        return start(
            "controllers", "kube-controller-manager", "--kubeconfig", self.dir + "/direct", "--secure-port", "0", "--leader-elect=false", "--controllers", names
        )

    def config(self, name, server):
        with open(f"{self.dir}/{name}", "w") as f:
            json.dump(
                {
                    "apiVersion": "v1",
                    "kind": "Config",
                    "current-context": "c",
                    "contexts": [{"name": "c", "context": {"cluster": "c", "user": "c"}}],
                    "clusters": [{"name": "c", "cluster": {"server": server, "certificate-authority": self.dir + "/apiserver.crt"}}],
                    "users": [{"name": "c", "user": {"token": TOKEN}}],
                },
                f,
            )

    def __call__(self, method, path, body=None):
        "A path with no leading slash is of the core group, in the namespace default."
        path = path if path[0] == "/" else "/api/v1/namespaces/default/" + path
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        r = urllib.request.Request(
            self.url + path, body and json.dumps(body).encode(), {"Authorization": "Bearer " + TOKEN, "Content-Type": kind}, method=method
        )
        return json.load(urllib.request.urlopen(r, timeout=20, context=TLS))

    def agent(self, *more, config="direct", delay=DELAY):
        return start(
            "agent-" + self.name,
            AGENT,
            "kubernetes",
            "--dir",
            self.dir + "/dir",
            "--to",
            TO,
            "--kubeconfig",
            f"{self.dir}/{config}",
            "--delay",
            delay,
            "--service-label",
            "name",
            *more,
        )

    def node(self, name, ip, pods=None):
        self(
            "POST",
            "/api/v1/nodes",
            {"metadata": {"name": name, "labels": {"kubernetes.io/hostname": name}}, "spec": {"podCIDRs": [pods], "podCIDR": pods} if pods else {}},
        )
        self("PATCH", f"/api/v1/nodes/{name}/status?fieldManager=kubelet", {"status": {"addresses": [{"type": "InternalIP", "address": ip}]}})
        self.node_ready(name, "True", "kubelet")

    def node_ready(self, name, status, by="node-controller"):
        self(
            "PATCH",
            f"/api/v1/nodes/{name}/status?fieldManager={by}",
            {"status": {"conditions": [{"type": "Ready", "status": status, "lastTransitionTime": second(time.time())}]}},
        )

    def create(self, name, service, node="n1", notes=None, labels=None, **spec):
        return self(
            "POST",
            "pods",
            {
                "metadata": {"name": name, "labels": {"name": service, **(labels or {})}, "annotations": notes or {}},
                "spec": {"nodeName": node, "containers": [{"name": "c", "image": "i"}], **spec},
            },
        )

    def status(self, name, ip, main, init=None, phase="Running", **more):
        ready = [{"type": "Ready", "status": str(main["ready"]), "lastTransitionTime": second(time.time())}]
        self(
            "PATCH",
            f"pods/{name}/status?fieldManager=kubelet",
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

    def run(self, name, service, ip, node="n1", ago=0, **more):
        t = time.time() - ago
        self.create(name, service, node, **more)
        self.status(name, ip, container(running(t)), startTime=second(t))
        return t

    def end(self, name, ip, started):
        "Deletes a pod gracefully, as a user and then its kubelet do."
        self("DELETE", "pods/" + name)
        self.status(name, ip, container(exited(started, time.time())), phase="Succeeded")
        self("DELETE", f"pods/{name}?gracePeriodSeconds=0")

    def proxy(self):
        "Returns a proxy before the API server, which an agent uses with config='proxied'."
        self.config("proxied", f"https://127.0.0.1:{self.port + 3}")
        return Proxy(self.port + 3, self.port)


class Proxy:
    def __init__(self, port, to):
        self.mode, self.links, self.to = None, [], to
        threading.Thread(target=self.accept, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()

    def cut(self, mode):
        "mode is 'reset', 'hang' or None."
        self.mode = mode
        while mode == "reset" and self.links:
            self.close(self.links.pop())

    def close(self, s):
        try:
            s.shutdown(2)
        except OSError:
            pass

    def pipe(self, a, b):
        try:
            while data := a.recv(65536):
                while self.mode == "hang":
                    time.sleep(0.1)
                b.sendall(data)
        except OSError:
            pass
        self.close(a), self.close(b)

    def accept(self, listener):
        while True:
            a = listener.accept()[0]
            try:
                b = None if self.mode == "reset" else socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                b = None
            if not b:
                a.close()
                continue
            self.links.append(a)
            for x in (a, b), (b, a):
                threading.Thread(target=self.pipe, args=x, daemon=True).start()


def begin():
    k = Kube()
    start_map()
    return k.ready()
