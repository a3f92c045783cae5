#!/usr/bin/env python3
"""Plays random pods, gateways and Services on a real API server, through faults of the source and the map and a restore.

Each caller's name says whom it calls, so any other final edge is wrong. Exit 1: one is, or flows are missing. Needs $LEASEMAP and
$LEASEMAP_AGENT, and etcd, kube-apiserver and openssl in $PATH. PORT, SEED, SECONDS_TO_RUN and FAULTS set the run. INIT=1 gives pods
init containers, and GENTLE=1 has none deleted by force or moved."""

import atexit
import collections
import http.client
import json
import os
import random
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

# The script plays the kubelet, and posts the flows.
LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, MAP, spool, spooling = int(os.environ.get("PORT", 25000)), "map", [], threading.Lock()
D, kids, flows, lock = tempfile.mkdtemp(), [], [], threading.Lock()
TO, TOKEN, KUBE, ETCD = f"127.0.0.1:{PORT}", os.urandom(8).hex(), f"https://127.0.0.1:{PORT + 5}", f"http://127.0.0.1:{PORT + 6}"


def cleanup():
    for k in kids:
        k.kill()
        k.wait()
    sp.run([LM, "down", "--dir", f"{D}/{MAP}"], capture_output=True)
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
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.25)
    raise TimeoutError(what)


def api(path, body=None):
    return json.load(urllib.request.urlopen(f"http://{TO}/v1/{path}", body and json.dumps(body).encode(), 20))


def leasemap(*a):
    return sp.run([LM, *a], check=True, capture_output=True, text=True).stdout


def up():
    leasemap("up", "--dir", f"{D}/{MAP}", "--port", str(PORT))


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
        time.sleep(0.4)
        with spooling:
            with lock:
                batch, flows[:], now = flows[:], [], time.time()
            until("the map", lambda: api("flows", {"source": "flows", "run": "r", "seq": seq, "complete_before": iso(now), "flows": batch}), 300)
            spool.extend(batch)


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


def run(name, app, ip, node="fixed"):
    t = time.time() - 600
    create(name, app, node=node)
    status(name, ip, container(running(t)), startTime=second(t))


def owner(ip):
    return api("whois?address=" + ip).get("service")


def await_owner(ip, service):
    until(f"{ip} to be {service}", lambda: owner(ip) == service)


def final(t0, t1, more=""):
    "Waits until the range is final. Returns its edges, and its notices."

    def ask():
        a = api(f"edges?limit=0&from={iso(t0)}&to={iso(t1)}{more}")
        return a if a["windows"] and all(w["state"] == "final" for w in a["windows"]) else time.sleep(0.75)

    a = until("final windows", ask, 60)
    edges = collections.Counter()
    for e in a["edges"]:
        edges[e["caller"].removeprefix("default/"), e["callee"].removeprefix("default/")] += e["flows"]
    notices = sorted({n if isinstance(n, str) else n["code"] for w in a["windows"] for n in w.get("notices") or []})
    print("notices:", notices, "warnings:", [w["code"] for w in a.get("warnings") or []])
    return edges, notices


def verdict(bad, text):
    for line in open(D + "/agent.log"):
        if ("WARN" in line or "ERROR" in line) and "not listed yet" not in line:
            print("agent:", line.strip()[:200])
    print("BUG: " + text if bad else "OK: no edge is wrong")
    sys.exit(int(bool(bad)))


DELAY, LATE, INIT = os.environ.get("DELAY", "40s"), float(os.environ.get("LATE", 10)), os.environ.get("INIT") == "1"
FATES = ["done", "deleted", "crash"] + ([] if os.environ.get("GENTLE") == "1" else ["forced", "move"])
R, RUN = random.Random(os.environ.get("SEED", "1")), int(os.environ.get("SECONDS_TO_RUN", 240))
server, APPS, cut, links, sent, history, faults = begin(), "abcdef", False, [], [], [], []


def pipe(a, b):
    try:
        while data := a.recv(65536):
            while cut == "hang":
                time.sleep(0.1)
            b.sendall(data)
    except OSError:
        pass
    for s in a, b:
        close(s)


def close(s):
    try:
        s.shutdown(2)
    except OSError:
        pass


def proxy(listener):
    while True:
        a = listener.accept()[0]
        try:
            b = None if cut == "reset" else socket.create_connection(("127.0.0.1", PORT + 5))
        except OSError:
            b = None
        if not b:
            a.close()
            continue
        links.append(a)
        for x in (a, b), (b, a):
            threading.Thread(target=pipe, args=x, daemon=True).start()


threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PORT + 8)),), daemon=True).start()
kubeconfig("proxied", f"https://127.0.0.1:{PORT + 8}")
for i, app in enumerate(APPS):
    run("sink-" + app, "sink-" + app, f"10.2.0.{i + 1}", node="sinks")
CALLERS = {name: f"10.3.0.{i + 1}" for i, name in enumerate([f"via-{g}-{b}" for g in "gh" for b in "ab"] + ["ask-" + app for app in APPS])}
for name, ip in CALLERS.items():
    run(name, name, ip)
# Another fleet runs h too, and sends its calls elsewhere.
with open(D + "/west", "w") as west:
    west.write("10.4.0.1 default/h gateway 443=default/sink-f:80\n")
start("west", AGENT, "static", "--dir", D + "/west-dir", "--to", TO, "--source", "west", D + "/west")


def call(src, dst, ip, app, name):
    with lock:
        now = time.time()
        flows.append({"time": iso(now), "src": src + ":40000", "dst": dst})
        sent.append((now, ip, app, name))


def front(i, r):
    "A Service that selects one app after another, and is now and then made anew at its address."
    name, ip, exists = f"front-{i}", f"10.96.7.{i + 1}", False
    while going:
        app = r.choice(APPS)
        spec = {"clusterIP": ip, "selector": {"app": app}, "ports": [{"port": 80}]}
        if exists and r.random() < 0.3:
            retry(k8s, "DELETE", "services/" + name)
            exists = False
        if not exists:
            retry(k8s, "POST", "services", {"metadata": {"name": name}, "spec": spec})
        exists = retry(k8s, "PATCH", "services/" + name, {"spec": spec})
        for _ in range(r.randrange(20, 100) if exists else 0):
            call(CALLERS["ask-" + app], ip + ":80", ip, app, name)
            time.sleep(0.5)


def source():
    return agent("--service-label", "app", config="proxied")


a = source()
await_owner("10.2.0.1", "default/sink-a")
free, T0, going = [f"10.1.0.{i}" for i in range(2, 16)], time.time(), True


def retry(f, *x, **k):
    for _ in range(200):
        try:
            return f(*x, **k)
        except urllib.error.HTTPError as e:
            if e.code in (404, 409):
                return
        except OSError:
            pass
        time.sleep(0.25)


def life(name, r):
    app, node, late, st = r.choice(APPS), r.choice("xyz"), r.choice([0, 0, 2, LATE]), {}
    app, backend = (r.choice("gh"), "ab"[int(time.time() - T0) // 70 % 2]) if r.random() < 0.25 else (app, None)
    retry(create, name, app, backend and f"443=sink-{backend}:80", node=node, init=INIT)
    born, over = time.time(), threading.Event()

    def kubelet():
        told = None
        while True:
            last = over.is_set()
            if st.get("now") is not told:
                time.sleep(r.random() * late)
                told = st["now"]
                retry(status, name, *told, startTime=second(born))
                history.append((time.time(), name, "reported", told))
            elif last:
                return
            time.sleep(0.1)

    k = threading.Thread(target=kubelet, daemon=True)
    k.start()

    def work(seconds):
        t = time.time()
        while time.time() < t + seconds:
            if backend:
                call(CALLERS[f"via-{app}-{backend}"], ip + ":443", ip, app, name)
            else:
                call(ip, f"10.2.0.{APPS.index(app) + 1}:80", ip, app, name)
            time.sleep(0.25)

    def take():
        while True:
            with lock:
                if free:
                    return free.pop(r.randrange(len(free)))
            time.sleep(0.2)

    ip, restarts, moves, last, init, fresh = take(), 0, 0, None, None, True
    while True:
        if fresh and INIT:
            t = time.time()
            st["now"] = (
                ip,
                container(last or {"waiting": {"reason": "PodInitializing"}}, "c", max(restarts - 1, 0)),
                container(running(t), "init", moves),
                "Running" if last else "Pending",
            )
            work(r.uniform(0.3, 4))
            init = container(exited(t, time.time()), "init", moves)
        t = time.time()
        st["now"] = ip, container(running(t), "c", restarts, last), init, "Running"
        history.append((t, name, "runs", (app, node, ip)))
        work(r.choice([0.5, 2, 6, 15, 40]) * r.uniform(0.7, 1.3))
        what = r.choice(FATES if going else ["done"])
        if what == "deleted":
            retry(k8s, "DELETE", "pods/" + name)
            work(1)
        if what == "forced":
            retry(k8s, "DELETE", f"pods/{name}?gracePeriodSeconds=0")
        ended = exited(t, time.time())
        history.append((time.time(), name, what, ip))
        if what not in ("crash", "move"):
            break
        st["now"] = ip, container({"waiting": {"reason": "CrashLoopBackOff"}}, "c", restarts, ended), init, "Running"
        last, restarts, fresh = ended, restarts + 1, what == "move"
        if fresh:
            free.append(ip)
            time.sleep(r.random())
            ip, moves = take(), moves + 1
        time.sleep(r.random() * 2)
    st["now"] = ip, container(ended, "c", restarts, last), init, "Succeeded"
    free.append(ip)
    over.set()

    def bury():
        k.join()
        time.sleep(r.choice([0, 0, 5, 60]) * (what == "done"))
        retry(k8s, "DELETE", f"pods/{name}?gracePeriodSeconds=0")

    threading.Thread(target=bury, daemon=True).start()


def slot(i, r):
    for n in range(1000):
        if going:
            life(f"p{i}-{n}", r)


slots = [threading.Thread(target=slot, args=(i, random.Random(R.random())), daemon=True) for i in range(11)]
slots += [threading.Thread(target=front, args=(i, random.Random(R.random())), daemon=True) for i in range(3)]
for s in slots:
    s.start()
while time.time() < T0 + RUN:
    time.sleep(R.uniform(5, 15))
    d, f = R.uniform(3, 22), R.choice(os.environ.get("FAULTS", "kill pause hang reset compact apiserver node-kill node-pause map-down old-dir retire").split())
    if f != "none" and MAP == "map" and time.time() > T0 + RUN / 2:
        f = "restore"
    faults.append((round(time.time() - T0), f, round(d)))
    pid = int(open(f"{D}/{MAP}/node-{R.randrange(3)}/pid").read().split()[0])
    if f == "kill":
        stop(a, signal.SIGKILL)
        time.sleep(d)
        a = source()
    if f == "pause":
        a.send_signal(signal.SIGSTOP)
        time.sleep(d)
        a.send_signal(signal.SIGCONT)
    if f == "hang":
        cut = f
        time.sleep(d)
        cut = False
    if f in ("reset", "compact"):
        cut = "reset"
        [close(s) for s in links]
        time.sleep(d)
        if f == "compact":
            at = k8s("GET", "pods?limit=1")["metadata"]["resourceVersion"]
            stop(server, signal.SIGKILL)
            urllib.request.urlopen(ETCD + "/v3/kv/compaction", json.dumps({"revision": at}).encode())
            server = apiserver()
            until("the API server", lambda: k8s("GET", "pods?limit=1"))
        cut = False
    if f == "apiserver":
        stop(server, signal.SIGKILL)
        server = apiserver()
        until("the API server", lambda: k8s("GET", "pods?limit=1"))
    if f == "node-kill":
        os.kill(pid, signal.SIGKILL)
        time.sleep(d)
        up()
    if f == "node-pause":
        os.kill(pid, signal.SIGSTOP)
        time.sleep(d)
        os.kill(pid, signal.SIGCONT)
    if f == "map-down":
        leasemap("down", "--dir", f"{D}/{MAP}")
        time.sleep(d)
        up()
    if f == "retire":
        leasemap("sources", "retire", "k8s", "--kind", "leases", "--to", TO)
    if f == "old-dir":
        a.send_signal(signal.SIGSTOP)
        shutil.copytree(D + "/dir", D + "/copy")
        a.send_signal(signal.SIGCONT)
        time.sleep(d)
        stop(a)
        shutil.rmtree(D + "/dir")
        os.rename(D + "/copy", D + "/dir")
        a = source()
    if f == "restore":
        with spooling:
            leasemap("backup", D + "/backup.tar", "--to", TO)
            time.sleep(d)
            leasemap("down", "--dir", D + "/map")
            MAP = "restored"
            leasemap("restore", D + "/backup.tar", "--dir", f"{D}/{MAP}", "--port", str(PORT))
            with lock:
                flows.extend(spool)  # A backup has only the flows of final windows.
going = False
T1 = time.time() // 10 * 10
print("faults:", faults)
edges, notices = final(T0, T1 - 1)
want = [s for s in sent if s[0] < T1]


def judge(caller, callee):
    kind, *rest = caller.split("-")
    if "(unattributed)" in (caller, callee):
        return "unattributed"
    if kind == "via":
        return {"sink-" + rest[1]: "right", rest[0]: "at the gateway"}.get(callee, "wrong")
    if kind == "ask":
        return "right" if callee == rest[0] else "at the Service" if callee.endswith(".svc") else "wrong"
    return "right" if callee == "sink-" + caller else "wrong"


wrong, tally = {e: n for e, n in edges.items() if judge(*e) == "wrong"}, collections.Counter()
for e, n in edges.items():
    tally[judge(*e)] += n
print("workloads", len({s[3] for s in want}), "sent", len(want), "counted", sum(edges.values()), dict(tally))
shown = set()
for t, ip, app, name in want if wrong else []:
    who = api(f"whois?address={ip}&at={iso(t)}")
    if who.get("service", "(")[0] != "(" and who["service"] not in ("default/" + app, f"default/{name}.svc") and (name, who["name"]) not in shown:
        shown.add((name, who["name"]))
        print(f"at {t - T0:.1f} {ip} was {name}'s, and is {who['name']}'s; the clock began at {iso(T0)}")
        for h in history:
            if h[1] in (name, who["name"]) and abs(h[0] - t) < 40:
                print(f"   {h[0] - T0:.1f}", *h[1:3], str(h[3])[:30])
verdict(wrong or sum(edges.values()) != len(want), f"wrong final edges: {wrong}; flows missing: {len(want) - sum(edges.values())}")
