#!/usr/bin/env python3
"""A static file has 30,000 lines ($LINES). The Kubernetes nodes have no pod ranges, and one is Unknown and has a pod with no address, which
was scheduled just before its death was noticed. It times finality and new edges. With CONTROL=1 there is no such pod."""

from rig import *

k, lines = begin(), int(os.environ.get("LINES", 30000))
k.node("n1", "10.0.0.1")
k.node("n2", "10.0.0.2")
k.run("web", "web", "10.0.1.2")
static("".join(f"10.5.{i // 250}.{i % 250 + 1} vm{i % 200}\n" for i in range(lines)))
k.agent("--source", "k8s", delay="95s")
await_owner("10.0.1.2", "default/web")
CONTROL or k.create("late", "late", "n2")
time.sleep(2)
k.node_ready("n2", "Unknown")
t0, slow, pid = time.time(), [], int(open(f"{D}/map/node-0/pid").read().split()[0])
for i in range(200):
    if time.time() > t0 + int(os.environ.get("SECONDS_TO_RUN", 200)):
        break
    time.sleep(8)
    began, ip = time.time(), f"10.0.2.{i + 1}"
    k.run(f"new{i}", f"new{i}", ip)
    time.sleep(1.2)
    call(ip, "10.0.1.2:80")
    until("the edge", lambda: any(e["caller"] == f"default/new{i}" for e in api("edges?callee=default/web")["edges"]), 200)
    slow.append(time.time() - began)
    rss, cpu = int(open(f"/proc/{pid}/statm").read().split()[1]) // 256, sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) // 100
    status = api("status")
    lag = time.time() - stamp(status["final_before"])
    print(
        f"{began - t0:.0f} s: a new pod's edge took {slow[-1]:.1f} s; a node has {rss} MiB and has used {cpu} s; final lag {lag:.0f} s;",
        [w["code"] for w in status.get("warnings") or []],
    )
    if rss > 1200:
        break
verdict(lag > 180, f"finality has stopped, and is {lag:.0f} s behind where it should be about 105")
