#!/usr/bin/env python3
"""darns-10: in a stop of the source, a Service's two hand-written slices are emptied in turn. CONTROL=1 has no stop."""

from rig import *

SLICES, FRONT, WEB = "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices", "10.96.0.50", "10.244.1.5"
BACKENDS = {"cart": "10.244.1.9", "mail": "10.244.1.7"}

k = begin()
k.node("n1", "192.168.0.1", "10.244.1.0/24")
for name, ip in {"web": WEB, **BACKENDS}.items():
    k.run(name + "-0", name, ip, ago=600)
time.sleep(3)
k("POST", "services", {"metadata": {"name": "shop"}, "spec": {"clusterIP": FRONT, "ports": [{"port": 80}]}})
for name, ip in BACKENDS.items():
    metadata = {"name": name, "labels": {"kubernetes.io/service-name": "shop"}}
    k("POST", SLICES, {"metadata": metadata, "addressType": "IPv4", "ports": [{"name": "", "port": 80}], "endpoints": [{"addresses": [ip]}]})
agent = k.agent(delay="10s")
await_owner(FRONT, "default/shop.svc")
time.sleep(10)
CONTROL or stop(agent)
for name in BACKENDS:
    k("PATCH", f"{SLICES}/{name}", {"endpoints": []})
    time.sleep(12)
CONTROL or k.agent(delay="10s")
time.sleep(15)
t0 = next_window()
calls(9, (WEB, FRONT + ":80"), failed=True)
cart, mail = (answer(t0, t0 + 9, "&callee=default/" + name)["failing"] for name in BACKENDS)
verdict(any(not row.get("uncertain") for row in cart) or not mail, f"the calls that are rejected for mail give cart {cart}, and mail {mail}")
