"""The standby takes over, and the first copy returns to wait. The standby dies, and the map is restored from a backup of the first copy's time, over 5 minutes
old at the hand-back. CONTROL=1: it is younger."""

import re

from rig import *

k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
t = k.run("shop", "shop", "10.244.0.3")
ta = k.run("a", "a", "10.244.0.7")
k("POST", "services", {"metadata": {"name": "shop"}, "spec": {"clusterIP": "10.96.0.9", "selector": {"name": "shop"}, "ports": [{"port": 80}]}})
SETS, spec = "/apis/apps/v1/namespaces/default/statefulsets", {"containers": [{"name": "c", "image": "i"}]}
made = k(
    "POST",
    SETS,
    {"metadata": {"name": "db"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": {"metadata": {"labels": {"a": "b"}}, "spec": spec}}},
)
k(
    "POST",
    "pods",
    {
        "metadata": {
            "name": "db-0",
            "generateName": "db-",
            "ownerReferences": [{"apiVersion": "apps/v1", "kind": "StatefulSet", "name": "db", "uid": made["metadata"]["uid"], "controller": True}],
        },
        "spec": {"nodeName": "n1", **spec},
    },
)
k.status("db-0", "10.244.0.5", container(running(time.time())))
first = copy(k, False, delay="10s")
sb = copy(k, True, delay="10s")
await_owner("10.244.0.5", "default/db")
time.sleep(5)
k("PATCH", "pods/db-0", {"metadata": {"ownerReferences": None}})
k("DELETE", SETS + "/db")
calls(15, ("10.244.0.2", "10.244.0.3:80"))
k.end("shop", "10.244.0.3", t)
threading.Thread(target=calls, args=(600, *[("10.244.0.2", "10.96.0.9:80")] * 3), kwargs={"failed": True}, daemon=True).start()
time.sleep(15)
leasemap("backup", "--to", TO, D + "/backup.tar")
t0 = time.time()
time.sleep(2)
stop(first, signal.SIGKILL)
until("the takeover", lambda: "sending leases" in log("agent-k8s-standby"), 200)
n = log("agent-k8s-first").count("sending leases")
copy(k, False, delay="10s")
time.sleep(max(5, t0 + (0 if CONTROL else 218) - time.time()))
stop(sb, signal.SIGKILL)
down()
leasemap("restore", D + "/backup.tar", "--dir", D + "/map2", "--port", str(PORT))
until("the hand-back", lambda: log("agent-k8s-first").count("sending leases") > n, 200)
print(log("agent-k8s-first"), flush=True)
t1 = next_window()
calls(9, ("10.244.0.2", "10.244.0.5:80"))
e, _ = final(t1, t1 + 9)
w = [w["code"] for w in api("edges?callee=default/shop&since=20s").get("warnings") or []]
print(w, re.findall(r'since_timestamp_seconds\{root="true",service="([^"]*)"', urllib.request.urlopen(f"http://{TO}/metrics/failing").read().decode()))
verdict(e["web", "db-0"] or "no_ready_workloads" not in w, "a standby that had seen all has forgotten the orphan's name, or that shop has no pods")
