#!/usr/bin/env python3
"""Plays a random fleet through faults, and compares the final map with the recorded truth.

It has pods with init containers and sidecars, crashes, moves, relabelling, gateways whose routes are edited, nodes that die or
reboot, Services with outside endpoints, and machines in a static file. All take their addresses from one small pool.
Each workload calls a sink that is named after its true service, so any other final edge is wrong.
SEED, SECONDS_TO_RUN, FAULTS and LATE set the run. LEAKS=1 also counts the calls that went to the wider range as wrong."""

import random

from rig import *

R, RUN, LATE = random.Random(os.environ.get("SEED", "1")), int(os.environ.get("SECONDS_TO_RUN", 200)), float(os.environ.get("LATE", 12))
FAULTS = os.environ.get("FAULTS", "kill term pause hang reset compact apiserver etcd-pause node-kill node-pause map-down map-hang").split()
k, APPS = begin(), "abcdef"
link, sent, history, going, lines, threads = k.proxy(), [], [], True, {}, []
NAMES = [*APPS, "vm", "ext", "node", "via-a", "via-b"]
SINK = {name: f"10.2.0.{i + 1}" for i, name in enumerate(NAMES)}
free, editing = [f"10.1.0.{i}" for i in range(2, 26)], threading.Lock()


def rewrite():
    with editing:
        write_file(
            "10.1.0.0/16 office\n" + "".join(f"{ip} default/sink-{n}\n" for n, ip in SINK.items()) + "".join(f"{ip} {n}\n" for ip, n in list(lines.items()))
        )


def source():
    return k.agent("--source", "k8s", config="proxied", delay=os.environ.get("DELAY", "60s"))


def retry(f, *x, **more):
    for _ in range(400):
        try:
            return f(*x, **more)
        except urllib.error.HTTPError as e:
            if e.code in (404, 409):
                return
            assert e.code != 422, e.read()
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.25)


def note(name, *what):
    history.append((time.time(), name, *what))


def spawn(f, *a):
    threading.Thread(target=f, args=a, daemon=True).start()


def take(r):
    while True:
        with lock:
            if free:
                return free.pop(r.randrange(len(free)))
        time.sleep(0.2)


def emit(ip, truth, name, via=None):
    with lock:
        now = time.time()
        src, dst = (SINK["via-" + via], ip + ":443") if via else (ip, SINK[truth] + ":80")
        flows.append({"time": iso(now), "src": src + ":40000", "dst": dst})
        sent.append((now, ip, truth, name))


class Node:
    def __init__(self, name):
        self.name, self.alive, self.gone, self.boots = name, False, False, 0


nodes = {}


def machine(i, r):
    for n in range(100):
        node, ip = Node(f"n{i}-{n}"), take(r)
        retry(k, "POST", "/api/v1/nodes", {"metadata": {"name": node.name, "labels": {"a": "b"}}})
        retry(k, "PATCH", f"/api/v1/nodes/{node.name}/status?fieldManager=kubelet", {"status": {"addresses": [{"type": "InternalIP", "address": ip}]}})
        while not node.gone:
            retry(k.node_ready, node.name, "True", "kubelet")
            node.alive, nodes[i], end = True, node, time.time() + (r.uniform(40, 160) if i else 1e5)
            note(node.name, "up", ip)
            while time.time() < end and going:
                emit(ip, "node", node.name)
                time.sleep(0.5)
            if not going:
                return
            node.gone, node.alive, node.boots = r.random() < 0.5, False, node.boots + 1
            note(node.name, "gone" if node.gone else "reboots")
            if node.gone:
                free.append(ip)
            time.sleep(r.uniform(5, 15))
            if node.gone or r.random() < 0.6:
                retry(k.node_ready, node.name, "Unknown")
                note(node.name, "Unknown")
                time.sleep(r.uniform(5, 30))
        retry(k, "DELETE", "/api/v1/nodes/" + node.name)
        note(node.name, "deleted")


def life(name, r):
    node = r.choice([n for n in list(nodes.values()) if n.alive])
    app, via = ("g", "ab"[int(time.time() - T0) // 80 % 2]) if r.random() < 0.2 else (r.choice(APPS), None)
    late, first, st, over, bare = r.choice([0, 0, 2, LATE]), r.choice([None, None, "init", "sidecar"]), {}, threading.Event(), r.random() < 0.15
    spec = {"initContainers": [{"name": "init", "image": "i", **({"restartPolicy": "Always"} if first == "sidecar" else {})}]} if first else {}
    retry(k.create, name, app, node.name, via and {"leasemap/role": "gateway", "leasemap/routes": f"443=sink-{via}:80"}, **spec)
    born = time.time()
    note(name, "made", app, node.name, first)

    def kubelet():
        told = None
        while not node.gone:
            last = over.is_set()
            if st.get("now") is not told:
                time.sleep(r.random() * late)
                if node.alive:
                    told = st["now"]
                    retry(k.status, name, *told, startTime=second(born))
                    note(name, "reported", told[0], *told[1]["state"], told[3])
            elif last:
                return
            time.sleep(0.1)

    reporter = threading.Thread(target=kubelet, daemon=True)
    reporter.start()

    def work(seconds):
        end = time.time() + seconds
        while time.time() < end and node.boots == boot:
            emit(ip, app, name, via)
            time.sleep(0.25)

    ip, restarts, moves, last, init, fresh, boot = take(r), 0, 0, None, None, True, node.boots - (not node.alive)
    while True:
        if fresh and first:
            began = time.time()
            init = container(running(began), "init", moves)
            note(name, "init", ip)
            st["now"] = ip, container(last or waiting("PodInitializing"), "c", max(restarts - 1, 0)), init, "Running" if last else "Pending"
            work(r.uniform(0.3, 4))
            if first == "init":
                init = container(exited(began, time.time()), "init", moves)
        t = time.time()
        st["now"] = ip, container(running(t), "c", restarts, last), init, "Running"
        note(name, "runs", ip)
        work(r.choice([0.5, 2, 6, 15, 40]) * r.uniform(0.7, 1.3))
        while r.random() < 0.15 and node.boots == boot:
            if via:
                via = r.choice("ab")
            else:
                app = r.choice(APPS)
            retry(k, "PATCH", "pods/" + name, {"metadata": {"labels": {"name": app}, "annotations": via and {"leasemap/routes": f"443=sink-{via}:80"}}})
            note(name, "edited", app, via)
            work(r.uniform(0.5, 12))
        what = r.choice(["done", "deleted", "crash", "forced", "move"] if going else ["done"])
        if what == "deleted" and node.boots == boot:
            retry(k, "DELETE", "pods/" + name)
            work(r.uniform(0, 5))
        elif what == "forced" and node.boots == boot:
            retry(k, "DELETE", f"pods/{name}?gracePeriodSeconds=0")
            work(1)
        elif node.boots != boot:
            what = "lost" if node.gone else "reboot"
        note(name, what, ip)
        while what == "reboot" and not node.alive and going:
            time.sleep(0.2)
        ended = exited(t, time.time())  # After a reboot the runtime dates the exit by its own start.
        if what not in ("crash", "move", "reboot"):
            break
        st["now"] = ip, container(waiting("CrashLoopBackOff"), "c", restarts, ended), init, "Running"
        last, restarts, fresh = ended, restarts + 1, what != "crash"
        if what == "reboot":
            boot = node.boots
        if fresh:
            free.append(ip)
            time.sleep(r.random())
            ip, moves = take(r), moves + 1
        time.sleep(r.random() * 2)
    if first == "sidecar":
        init = container(exited(began, time.time()), "init", moves)
    st["now"] = None if bare else ip, container(ended, "c", restarts, last), init, "Succeeded"
    free.append(ip)
    over.set()

    def bury():
        reporter.join()
        time.sleep(r.uniform(30, 60) if node.gone else r.choice([0, 0, 5, 60]) * (what == "done"))
        if node.gone:
            retry(k, "PATCH", f"pods/{name}/status", {"status": {"phase": "Failed"}})
        retry(k, "DELETE", f"pods/{name}?gracePeriodSeconds=0")
        note(name, "buried")

    spawn(bury)


def pods(i, r):
    for n in range(1000):
        if going:
            life(f"p{i}-{n}", r)


def outsider(kind, r):
    "A machine of the static file, or a Service's outside endpoint, which moves from address to address."
    slices = "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices"
    if kind == "ext":
        retry(k, "POST", "services", {"metadata": {"name": "ext"}, "spec": {"ports": [{"port": 80}]}})
        retry(k, "POST", slices, {"metadata": {"name": "ext", "labels": {"kubernetes.io/service-name": "ext"}}, "addressType": "IPv4", "endpoints": []})

    def publish(ip):
        if kind == "ext":
            return retry(k, "PATCH", slices + "/ext", {"endpoints": [{"addresses": [ip]}] if ip else []})
        lines.clear()
        lines.update({ip: "vm"} if ip else {})
        rewrite()

    for n in range(1000):
        ip = take(r)
        publish(ip)
        note(f"{kind}-{n}", "listed", ip)
        for _ in range(r.randrange(4, 60) * going):
            emit(ip, kind, f"{kind}-{n}")
            time.sleep(0.5)
        publish(None)
        note(f"{kind}-{n}", "unlisted", ip)
        free.append(ip)
        if not going:
            return


rewrite()
static(None)
a = source()
until("the source", lambda: "sending leases" in open(D + "/agent-k8s.log").read())
T0, faults = time.time(), []
for i in range(4):
    spawn(machine, i, random.Random(R.random()))
until("nodes", lambda: len(nodes) == 4)
for i in range(14):
    spawn(pods, i, random.Random(R.random()))
for kind in "vm", "ext":
    spawn(outsider, kind, random.Random(R.random()))
while time.time() < T0 + RUN:
    time.sleep(R.uniform(8, 25))
    d, f = R.uniform(3, 22), R.choice(FAULTS)
    faults.append((round(time.time() - T0), f, round(d)))
    pids = [int(open(f"{D}/map/node-{i}/pid").read().split()[0]) for i in range(3)]
    if f in ("kill", "term"):
        stop(a, signal.SIGKILL if f == "kill" else signal.SIGTERM)
        time.sleep(d)
        a = source()
    if paused := {"pause": [a.pid], "etcd-pause": [k.store.pid], "node-pause": [R.choice(pids)], "map-hang": pids}.get(f):
        [os.kill(p, signal.SIGSTOP) for p in paused]
        time.sleep(d)
        [os.kill(p, signal.SIGCONT) for p in paused]
    if f in ("hang", "reset", "compact"):
        link.cut("hang" if f == "hang" else "reset")
        time.sleep(d)
    if f in ("compact", "apiserver"):
        at = k("GET", "pods?limit=1")["metadata"]["resourceVersion"]
        stop(k.server, signal.SIGKILL)
        if f == "compact":
            urllib.request.urlopen(k.etcd + "/v3/kv/compaction", json.dumps({"revision": at}).encode())
        k.serve()
        k.ready()
    link.cut(None)
    if f in ("node-kill", "map-down"):
        os.kill(R.choice(pids), signal.SIGKILL) if f == "node-kill" else down()
        time.sleep(d)
        up()
going, T1 = False, time.time() // 10 * 10
print("faults:", [f for f in faults if f[1] != "none"])
got, want, tally = answer(T0, T1 - 1), [s for s in sent if s[0] < T1], collections.Counter()


def plain(service):
    return "node" if service.startswith("node:") else service.removeprefix("default/").removesuffix(".svc")


def judge(caller, callee):
    if "(unattributed)" in (caller, callee):
        return "unattributed"
    if "office" in (caller, callee):
        return "range"
    if caller.startswith("sink-via-"):
        return {"sink-" + caller[-1]: "right", "g": "at the gateway"}.get(callee, "wrong")
    return "right" if callee == "sink-" + caller else "wrong"


for e in got["edges"]:
    tally[v := judge(plain(e["caller"]), plain(e["callee"]))] += e["flows"]
    if v == "wrong":
        print("wrong edge:", e["caller"], e["callee"], e["flows"])
print("workloads", len({s[3] for s in want}), "sent", len(want), "counted", sum(tally.values()), dict(tally), "notices", notices_of(got))
LEAKS, cases = os.environ.get("LEAKS") == "1", {}
for t, ip, truth, name in want:
    who = api(f"whois?address={ip}&at={iso(t)}")
    if (service := plain(who.get("service", "(")))[0] != "(" and service != truth and (LEAKS or service != "office"):
        cases.setdefault((ip, name, who.get("name") or service), []).append(t)
for (ip, name, other), times in cases.items():
    print(f"CASE {times[0] - T0:.1f} to {times[-1] - T0:.1f}: {ip} was {name}'s, and is {other}'s")
    involved = {name, other} | {h[4] for h in history if h[1] in (name, other) and h[2] == "made" and other != "office"}
    print("    " + "; ".join(f"{h[0] - T0:.1f} " + " ".join(map(str, h[1:])) for h in history if h[1] in involved and abs(h[0] - times[0]) < 35))
verdict(tally["wrong"] or LEAKS and tally["range"] or sum(tally.values()) != len(want), "the final map differs from the truth")
