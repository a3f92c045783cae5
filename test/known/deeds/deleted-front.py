"""A Service before two Deployments (stable and canary) is deleted, and web goes on dialling its address. Something must page.
CONTROL=1: there is no canary."""

import re

from rig import *

k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
k.run("shop", "shop", "10.244.0.3", labels={"app": "shop"})
CONTROL or k.run("canary", "shop-canary", "10.244.0.5", labels={"app": "shop"})
k(
    "POST",
    "services",
    {"metadata": {"name": "shop"}, "spec": {"clusterIP": "10.96.0.9", "selector": {"app": "shop"}, "ports": [{"port": 80, "targetPort": 8080}]}},
)
k.agent(delay="10s")
until("the Service", lambda: owner("10.96.0.9"))
calls(40, *[("10.244.0.2", "10.244.0.3:8080")] * 5)
k("DELETE", "services/shop")
for i in range(6):
    calls(30, *[("10.244.0.2", "10.96.0.9:80")] * 5, failed=True)
    pages = re.findall(r'since_timestamp_seconds\{root="true",service="([^"]*)"', urllib.request.urlopen(f"http://{TO}/metrics/failing").read().decode())
    print(30 * i + 30, "s, pages:", pages)
verdict(not pages, "all calls to shop have failed for minutes, and nothing pages")
