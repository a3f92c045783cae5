#!/usr/bin/env python3
"""A Service with no selector leads by a hand-written slice to db. While the source is stopped, for longer than the API server's
history, the slice is switched to newdb. Calls are later rejected at the Service. CONTROL=1: it is switched after the restart."""

import time

from rig import CONTROL, answer, await_owner, begin, calls, next_window, stop, verdict

SLICES = "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices"
WEB, NEW, DB, FRONT = "10.244.1.5", "10.244.1.8", "10.244.1.9", "10.96.0.50"
k = begin()
k.node("n1", "192.168.0.1", "10.244.1.0/24")
k.run("web-0", "web", WEB)
k("POST", "services", {"metadata": {"name": "primary"}, "spec": {"clusterIP": FRONT, "ports": [{"port": 5432}]}})
metadata = {"name": "primary", "labels": {"kubernetes.io/service-name": "primary"}}
k("POST", SLICES, {"metadata": metadata, "addressType": "IPv4", "ports": [{"name": "", "port": 5432}], "endpoints": []})
agent = k.agent(delay="10s")
await_owner(WEB, "default/web")
time.sleep(2)
k.run("db-0", "db", DB)
k.run("newdb-0", "newdb", NEW)
time.sleep(4)
k("PATCH", SLICES + "/primary", {"endpoints": [{"addresses": [DB]}]})
time.sleep(12)
stop(agent)
if not CONTROL:
    k("PATCH", SLICES + "/primary", {"endpoints": [{"addresses": [NEW]}]})
k.run("other-0", "other", "10.244.1.20")
k.forget_history()
k.agent(delay="10s")
await_owner("10.244.1.20", "default/other")
if CONTROL:
    k("PATCH", SLICES + "/primary", {"endpoints": [{"addresses": [NEW]}]})
calls(25, (WEB, NEW + ":5432"))
t0 = next_window()
calls(19, (WEB, FRONT + ":5432"), failed=True)
rows = {}
for name in "db", "newdb":
    a = answer(t0, t0 + 20, "&callee=default/" + name)
    rows[name] = a["failing"]
    print(name, "failing:", a["failing"], "warnings:", a["warnings"])
verdict(rows["db"] or not rows["newdb"], f"the rejected calls were for newdb, which has {len(rows['newdb'])} rows; db has {len(rows['db'])}")
