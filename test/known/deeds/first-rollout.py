"""A queue worker of 30 pods takes no calls, and Prometheus scrapes each every 10 s at a port at which none listens: only a warning. Its pods are unready for 25 s,
as at its first rollout. Nothing may page once they are ready. CASE=peers: a new StatefulSet's pods dial each other while they start; nothing may page. CONTROL=1: they are ready at once."""

import re

from rig import *

PEERS = os.environ.get("CASE") == "peers"
k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("prometheus", "prometheus", "10.244.0.2")
k.agent(delay="10s")
await_owner("10.244.0.2", "default/prometheus")


def pages():
    return re.findall(r'since_timestamp_seconds\{root="true",service="([^"]*)"', urllib.request.urlopen(f"http://{TO}/metrics/failing").read().decode())


calls(20, ("10.244.0.2", "10.0.0.1:10250"))
t = time.time()
pods = {f"worker-{i}": f"10.244.0.{10 + i}" for i in range(3 if PEERS else 30)}


def ready(r):
    for n, ip in pods.items():
        k.status(n, ip, {**container(running(t)), "ready": r}, startTime=second(t))


for n in pods:
    k.create(n, "worker")
ready(CONTROL)
seen = []
for i in range(9 if PEERS else 20):
    if i == (5 if PEERS else 3):
        ready(True)
        print("ready")
    if PEERS:
        calls(10, *[(a, b + ":2380") for a in pods.values() for b in pods.values() if a != b], failed=i < 5)
    else:
        for ip in pods.values():
            call("10.244.0.2", ip + ":9090", True)
            time.sleep(1 / 3)
    seen += (now := pages())
    print(10 * i + 10, "s, pages:", now)
verdict(seen if PEERS else now, "a healthy service pages")
