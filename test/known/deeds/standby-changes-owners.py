#!/usr/bin/env python3
"""Nothing changes in the fleet, and the standby takes over. The argument is what to look at: line, orphan or scope.
With a second argument, late, the standby starts only as the first copy dies. With CONTROL=1 the first copy comes back instead, after a gap."""

from rig import *

CASE, SLICES, SETS = sys.argv[1], "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices", "/apis/apps/v1/namespaces/default/statefulsets"
LATE = sys.argv[2:] == ["late"]
k, spec = begin(), {"containers": [{"name": "c", "image": "i"}]}
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
k("POST", "services", {"metadata": {"name": "orders"}, "spec": {"ports": [{"port": 80}]}})
k(
    "POST",
    SLICES,
    {"metadata": {"name": "orders", "labels": {"kubernetes.io/service-name": "orders"}}, "addressType": "IPv4", "endpoints": [{"addresses": ["10.0.5.9"]}]},
)
made = k(
    "POST",
    SETS,
    {"metadata": {"name": "db"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": {"metadata": {"labels": {"a": "b"}}, "spec": spec}}},
)
parent = {"apiVersion": "apps/v1", "kind": "StatefulSet", "name": "db", "uid": made["metadata"]["uid"], "controller": True}
k("POST", "pods", {"metadata": {"name": "db-0", "generateName": "db-", "ownerReferences": [parent]}, "spec": {"nodeName": "n1", **spec}})
k.status("db-0", "10.244.0.5", container(running(time.time())))
time.sleep(2)
static("10.0.5.2 retired-vm\n" + "10.0.0.0/16 vpc\n" * (CASE == "scope"))
await_owner("10.0.5.2", "retired-vm")
time.sleep(12)
flags = ["--scope", "10.0.0.0/16,10.244.0.0/16,10.96.0.0/16"]
first = copy(k, False, *flags, delay="10s")
CONTROL or LATE or copy(k, True, *flags, delay="10s")
await_owner("10.244.0.5", "default/db")
k("PATCH", SLICES + "/orders", {"endpoints": [{"addresses": ["10.0.5.2"]}]})  # The database moves to the address of a machine that has gone.
k("PATCH", "pods/db-0", {"metadata": {"ownerReferences": None}})  # This and the next are --cascade=orphan.
k("DELETE", SETS + "/db")
await_owner("10.0.5.2", "default/orders.svc")
time.sleep(15)
stop(first, signal.SIGKILL)
if CONTROL:
    k.run("other", "other", "10.244.0.77")
    k.forget_history()
    copy(k, False, *flags, delay="10s")
    time.sleep(20)
else:
    LATE and copy(k, True, *flags, delay="10s")
    until("the takeover", lambda: "sending leases" in log("agent-k8s-standby"), 150)
time.sleep(10)
t0 = next_window()
calls(9, ("10.244.0.2", "10.0.5.2:80"), ("10.244.0.2", "10.244.0.5:80"))
edges, notices = final(t0, t0 + 9)
verdict(
    *{
        "line": (
            edges["web", "retired-vm"],
            f"after the takeover, {edges['web', 'retired-vm']} calls to orders.svc are final as its address's previous tenant's",
        ),
        "orphan": (edges["web", "db-0"], f"after the takeover, {edges['web', 'db-0']} calls to db are final as calls to db-0"),
        "scope": ("conflicting_leases" in notices, "after the takeover, windows have conflicting_leases"),
    }[CASE]
)
