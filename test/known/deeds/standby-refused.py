#!/usr/bin/env python3
"""The first copy loses the API server, and still reaches the map. CONTROL=1 kills it instead."""

from rig import *

k = begin()
link = k.proxy()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("db", "db", "10.244.0.2")
first, standby = copy(k, False, config="proxied"), copy(k, True)
await_owner("10.244.0.2", "default/db")
time.sleep(15)
stop(first, signal.SIGKILL) if CONTROL else link.cut("hang")
cut = time.time()
k.run("cart", "cart", "10.244.0.3")
while time.time() < cut + 240 and owner("10.244.0.3") != "default/cart":
    calls(2, ("10.244.0.3", "10.244.0.2:80"))
holder = k("GET", "/apis/coordination.k8s.io/v1/namespaces/default/leases/leasemap-leases")["spec"]["holderIdentity"]
print(f"after {time.time() - cut:.0f} s the turn is {holder}'s; sources: {lease_sources()}")
print(leasemap("callers", "default/db", "--to", TO, check=False))
verdict(
    owner("10.244.0.3") != "default/cart",
    "240 s after the first copy lost the API server, the standby has the turn but the map refuses it, and a new pod has no name",
)
