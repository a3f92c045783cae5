"cleats-4: east's gateway, which has no route, loses its pod, and calls are rejected at its Service. In the control the pod stays."

from rig import *

east, west = Kube("east"), Kube("west", 1, "10.97.0.0/16")
start_map()
static("10.9.0.1 storefront\n")
for i, k, backend in (1, east, "checkout"), (2, west, "search"):
    k.ready().node(k.name, f"10.0.{i}.1", f"10.{i}.0.0/24")
    k.run(backend, backend, f"10.{i}.0.5", k.name, ago=600)
    t = k.run(
        "edge-0", "edge", f"10.{i}.0.6", k.name, ago=600, notes={"leasemap/role": "gateway", **({"leasemap/routes": "443=search:80"} if k is west else {})}
    )
    k("POST", "services", {"metadata": {"name": "edge"}, "spec": {"clusterIP": f"10.{95 + i}.1.1", "selector": {"name": "edge"}, "ports": [{"port": 443}]}})
    k.agent("--cluster", k.name, delay="5s")
    await_owner(f"10.{i}.0.6", "default/edge")
    k.started = t
time.sleep(3)
if not CONTROL:
    east.end("edge-0", "10.1.0.6", east.started)
time.sleep(4)
t0 = next_window()
calls(9, ("10.9.0.1", "10.96.1.1:443"), failed=True)
rows = [r for r in answer(t0, t0 + 9, "&callee=default/search")["failing"] if not r.get("uncertain")]
verdict(rows, "west's healthy backend has the calls that east's Service rejected")
