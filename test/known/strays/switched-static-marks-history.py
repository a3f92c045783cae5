#!/usr/bin/env python3
"""A running static source reaches its map through a balancer, which is switched to a map that has final windows. CONTROL=1: the source restarts at the switch."""

import atexit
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
import urllib.request
from datetime import datetime, timezone
from typing import Any, Callable

# Kubernetes cases need etcd, kube-apiserver and openssl in $PATH. The script plays the kubelet, and posts the flows.
LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, CONTROL, DELAY = int(os.environ.get("PORT", 20000)), os.environ.get("CONTROL") == "1", os.environ.get("DELAY", "30s")
D, lock = tempfile.mkdtemp(), threading.Lock()
kids: list[sp.Popen[bytes]] = []
flows: list[dict[str, Any]] = []
TO, TOKEN, KUBE, ETCD = f"127.0.0.1:{PORT}", os.urandom(8).hex(), f"https://127.0.0.1:{PORT + 5}", f"http://127.0.0.1:{PORT + 6}"


def cleanup() -> None:
    for k in kids:
        k.kill()
        k.wait()
    for name in "map", "map2":
        if os.path.exists(f"{D}/{name}"):
            sp.run([LM, "down", "--dir", f"{D}/{name}"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


def broken(*e: Any) -> None:
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    logs()
    cleanup()
    os._exit(2)


sys.excepthook = broken
atexit.register(cleanup)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def start(log: str, *a: str) -> "sp.Popen[bytes]":
    kids.append(sp.Popen(a, stdout=sp.DEVNULL, stderr=open(f"{D}/{log}.log", "a")))
    return kids[-1]


def stop(p: "sp.Popen[bytes]") -> None:
    p.terminate()
    p.wait()


def iso(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def second(t: float) -> str:
    return iso(t)[:19] + "Z"


def until(what: str, test: Callable[[], Any], seconds: int = 120) -> Any:
    deadline = time.time() + seconds
    while time.time() < deadline:
        try:
            if got := test():
                return got
        except OSError:
            pass
        time.sleep(0.3)
    raise TimeoutError(what)


def api(path: str, body: Any = None) -> Any:
    return json.load(urllib.request.urlopen(f"http://{TO}/v1/{path}", body and json.dumps(body).encode(), 20))


def leasemap(*a: str) -> str:
    return sp.run([LM, *a], check=True, capture_output=True, text=True).stdout


def sender() -> None:
    for seq in range(1, 1000):
        with lock:
            batch, flows[:], now = flows[:], [], time.time()
        for _ in range(600):
            time.sleep(0.4)
            try:
                api("flows", {"source": "flows", "run": "r", "seq": seq, "complete_before": iso(now), "flows": batch})
                break
            except Exception:
                pass


def up() -> None:
    leasemap("up", "--dir", D + "/map", "--port", str(PORT))
    threading.Thread(target=sender, daemon=True).start()


def owner(ip: str) -> Any:
    return api("whois?address=" + ip).get("service")


def await_owner(ip: str, service: str) -> None:
    until(f"{ip} to be {service}", lambda: owner(ip) == service)


def next_window() -> None:
    time.sleep(10.2 - time.time() % 10)


def calls(*pairs: tuple[str, str]) -> tuple[float, float]:
    "Ten calls of each pair in two seconds."
    t = time.time()
    for i in range(10):
        with lock:
            flows.extend({"time": iso(time.time()), "src": f"{src}:{40000 + i}", "dst": dst} for src, dst in pairs)
        time.sleep(0.2)
    return t, time.time()


def final(t0: float, t1: float) -> tuple[dict[str, int], list[str]]:
    "Waits until the range is final. Returns its edges, and its notices."

    def ask() -> Any:
        a = api(f"edges?from={iso(t0)}&to={iso(t1)}")
        return a["windows"] and all(w["state"] == "final" for w in a["windows"]) and a

    a = until("final windows", ask)
    edges = {e["caller"] + " -> " + e["callee"]: e["flows"] for e in a["edges"]}
    notices = sorted({n if isinstance(n, str) else n["code"] for w in a["windows"] for n in w.get("notices") or []})
    print("final edges:", edges, "notices:", notices, "warnings:", [w["code"] for w in a.get("warnings") or []])
    return edges, notices


def logs() -> None:
    for line in open(D + "/agent.log") if os.path.exists(D + "/agent.log") else []:
        if "INFO" not in line and "not listed yet" not in line:
            print("agent:", line.strip()[:400])


def verdict(bad: Any, text: str) -> None:
    logs()
    print("BUG: " + text if bad else "OK: the bug did not show")
    sys.exit(int(bool(bad)))


def k8s(method: str, path: str, body: Any = None) -> Any:
    "A path with no leading slash is of the core group, in the namespace default."
    path = path if path[0] == "/" else "/api/v1/namespaces/default/" + path
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    r = urllib.request.Request(KUBE + path, body and json.dumps(body).encode(), {"Authorization": "Bearer " + TOKEN, "Content-Type": kind}, method=method)
    return json.load(urllib.request.urlopen(r, timeout=10, context=ssl._create_unverified_context()))


def cluster(name: str, port: int) -> str:
    "Starts an API server, and makes it the one that k8s talks to."
    global KUBE
    KUBE = f"https://127.0.0.1:{port}"
    start(
        "apiserver",
        "kube-apiserver",
        "--etcd-servers",
        ETCD,
        "--etcd-prefix",
        "/" + name,
        "--cert-dir",
        D,
        "--bind-address",
        "127.0.0.1",
        "--advertise-address",
        "127.0.0.1",
        "--secure-port",
        str(port),
        "--endpoint-reconciler-type",
        "none",
        "--service-cluster-ip-range",
        f"10.{96 + port - PORT}.0.0/16",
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
    with open(f"{D}/{name}.conf", "w") as f:
        json.dump(
            {
                "apiVersion": "v1",
                "kind": "Config",
                "current-context": "c",
                "contexts": [{"name": "c", "context": {"cluster": "c", "user": "c"}}],
                "clusters": [{"name": "c", "cluster": {"server": KUBE, "certificate-authority": D + "/apiserver.crt"}}],
                "users": [{"name": "c", "user": {"token": TOKEN}}],
            },
            f,
        )
    until("the API server", lambda: k8s("GET", "services/kubernetes"))
    return KUBE


def begin(etcd: tuple[str, ...] = ("--experimental-watch-progress-notify-interval", "1s")) -> str:
    sp.run(["openssl", "genrsa", "-out", D + "/key", "2048"], check=True, capture_output=True)
    with open(D + "/tokens", "w") as f:
        f.write(TOKEN + ",admin,admin,system:masters\n")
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
        *etcd,
    )
    up()
    return cluster("east", PORT + 5)


def agent(name: str = "east", *more: str) -> "sp.Popen[bytes]":
    return start(
        "agent",
        AGENT,
        "kubernetes",
        "--dir",
        f"{D}/dir-{name}",
        "--to",
        TO,
        "--cluster",
        name,
        "--kubeconfig",
        f"{D}/{name}.conf",
        "--delay",
        DELAY,
        "--service-label",
        "app",
        *more,
    )


def create(name: str, app: str, route: str = "", node: str = "n1", **meta: Any) -> None:
    notes = {"leasemap/role": "gateway", "leasemap/routes": route} if route else {}
    k8s(
        "POST",
        "pods",
        {
            "metadata": {"name": name, "labels": {"app": app}, "annotations": notes, **meta},
            "spec": {"nodeName": node, "containers": [{"name": "c", "image": "i"}]},
        },
    )


def running(t: float) -> dict[str, Any]:
    return {"running": {"startedAt": second(t)}}


def exited(a: float, b: float) -> dict[str, Any]:
    return {"terminated": {"startedAt": second(a), "finishedAt": second(b), "exitCode": 0}}


def status(name: str, ip: str, state: dict[str, Any], phase: str = "Running", last: Any = None) -> None:
    c = {"name": "c", "image": "i", "imageID": "", "ready": "running" in state, "restartCount": int(bool(last)), "state": state, "lastState": last or {}}
    k8s(
        "PATCH",
        f"pods/{name}/status",
        {
            "status": {
                "phase": phase,
                "podIP": ip or None,
                "podIPs": [{"ip": ip}] if ip else None,
                "containerStatuses": [c],
                "conditions": [{"type": "Ready", "status": str(c["ready"]), "lastTransitionTime": second(time.time())}],
            }
        },
    )


def run(name: str, app: str, ip: str, route: str = "", **meta: Any) -> float:
    t = time.time()
    create(name, app, route, **meta)
    status(name, ip, running(t))
    return t


def end(name: str, ip: str, started: float) -> None:
    "A graceful deletion, as a kubelet completes it."
    k8s("DELETE", "pods/" + name)
    status(name, ip, exited(started, time.time()), "Succeeded")
    k8s("DELETE", f"pods/{name}?gracePeriodSeconds=0")


def node(name: str, pods: str) -> None:
    k8s("POST", "/api/v1/nodes", {"metadata": {"name": name}, "spec": {"podCIDR": pods, "podCIDRs": [pods]}})


def force(name: str) -> None:
    k8s("DELETE", f"pods/{name}?gracePeriodSeconds=0")


def at(t: float) -> None:
    time.sleep(max(0, t - time.time()))


def call(t: float, src: str, dst: str) -> None:
    with lock:
        flows.extend({"time": iso(t), "src": f"{src}:{41000 + i}", "dst": dst} for i in range(10))


def nobody(edges: dict[str, int]) -> bool:
    return any("(unattributed)" in e for e in edges)


HOLD = int(DELAY[:-1])

target, links = [PORT + 10], list[socket.socket]()


def shut(s: socket.socket) -> None:
    try:
        s.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def pipe(a: socket.socket, b: socket.socket) -> None:
    try:
        while data := a.recv(65536):
            b.sendall(data)
    except OSError:
        pass
    shut(a)
    shut(b)


def balance(listener: socket.socket) -> None:
    for _ in range(10000):
        a = listener.accept()[0]
        links.append(a)
        try:
            b = socket.create_connection(("127.0.0.1", target[0]))
        except OSError:
            shut(a)
            continue
        for ends in (a, b), (b, a):
            threading.Thread(target=pipe, args=ends, daemon=True).start()


def static(name: str, to: str, text: str) -> "sp.Popen[bytes]":
    with open(f"{D}/{name}.txt", "w") as f:
        f.write(text)
    return start(name, AGENT, "static", "--dir", f"{D}/{name}", "--to", to, "--source", name, f"{D}/{name}.txt")


threading.Thread(target=balance, args=(socket.create_server(("127.0.0.1", PORT + 8)),), daemon=True).start()
leasemap("up", "--dir", D + "/map2", "--port", str(PORT + 10))
up()
a = static("agent", f"127.0.0.1:{PORT + 8}", "10.1.0.7 mail\n")
static("other", TO, "10.2.0.2 web\n10.2.0.5 db\n")
await_owner("10.2.0.5", "db")
next_window()
next_window()
t0, t1 = calls(("10.2.0.2", "10.2.0.5:5432"))
_, before = final(t0, t1)
if CONTROL:
    stop(a)
leasemap("down", "--dir", D + "/map2")
target[0] = PORT
if CONTROL:
    static("agent", f"127.0.0.1:{PORT + 8}", "10.1.0.7 mail\n")
await_owner("10.1.0.7", "mail")
time.sleep(5)
_, after = final(t0, t1)
verdict("lease_too_late" in after and not before, "windows that were final before the source came now carry lease_too_late")
