"""A Service is switched to new pods that are not ready, rejects web's calls for 40 s, and is switched back. All calls then succeed, and the page must resolve.
CASE=twin: a Service before two Deployments (stable and canary) selects nothing for 40 s.
CONTROL=1: shop's own pod is unready for 40 s instead. WATCH is the seconds for which it watches after the repair."""

import re

from rig import *

CASE, WATCH = "control" if CONTROL else os.environ.get("CASE", "green"), int(os.environ.get("WATCH", 180))
k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
t = k.run("shop", "shop", "10.244.0.3", labels={"app": "shop"})


def ready(n, ip, r):
    k.status(n, ip, {**container(running(t)), "ready": r})


if CASE == "twin":
    k.run("canary", "shop-canary", "10.244.0.5", labels={"app": "shop"})
k(
    "POST",
    "services",
    {"metadata": {"name": "shop"}, "spec": {"clusterIP": "10.96.0.9", "selector": {"app": "shop"}, "ports": [{"port": 80, "targetPort": 8080}]}},
)
if CASE == "green":
    k.create("green", "shop-green", labels={"app": "green"})
    ready("green", "10.244.0.4", False)
select = lambda app: k("PATCH", "services/shop", {"spec": {"selector": {"app": app}}})


def pages():
    return re.findall(r'since_timestamp_seconds\{root="true",service="([^"]*)"', urllib.request.urlopen(f"http://{TO}/metrics/failing").read().decode())


k.agent(delay="10s")
until("the Service", lambda: owner("10.96.0.9"))
good = [("10.244.0.2", "10.244.0.3:8080")] * 3
calls(30, *good)
ready("shop", "10.244.0.3", False) if CONTROL else select("green")
calls(40, *[("10.244.0.2", "10.96.0.9:80")] * 3, failed=True)
print("in the fault, pages:", pages())
ready("shop", "10.244.0.3", True) if CONTROL else select("shop")
for i in range(WATCH // 30):
    calls(30, *good)
    print(30 * i + 30, "s after the repair, pages:", pages())
verdict(pages(), "every call has succeeded for minutes, and the page stays")
