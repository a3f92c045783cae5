#!/usr/bin/env python3
"""--scope has every range of the pods, nodes and Services. The Service default/kubernetes lists an API server outside those, as on a
managed cluster. Then the source has a gap. CONTROL=1 adds that address to --scope."""

from rig import *

k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
listed = {"name": "api", "labels": {"kubernetes.io/service-name": "kubernetes"}}
k(
    "POST",
    "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices",
    {"metadata": listed, "addressType": "IPv4", "endpoints": [{"addresses": ["172.16.0.2"]}]},
)
static("10.5.0.5 db\n10.5.0.6 vm\n")
flags = ["--scope", "10.0.0.0/24,10.244.0.0/16,10.96.0.0/16" + ",172.16.0.2" * CONTROL]
a = k.agent(*flags, delay="10s")
await_owner("10.244.0.2", "default/web")
time.sleep(12)
stop(a)
k.run("cart", "cart", "10.244.0.3")
t0 = next_window()
calls(9, ("10.5.0.6", "10.5.0.5:80"))
k.forget_history()
k.agent(*flags, delay="10s")
edges, _ = final(t0, t0 + 9)
print("the log mentions the scope:", "scope" in log("agent-k8s"))
verdict(edges["vm", "db"] != 18, f"calls between two static lines far outside --scope are final as {dict(edges)}")
