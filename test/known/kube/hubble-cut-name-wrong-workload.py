#!/usr/bin/env python3
"""Two Deployments' names share their first 58 bytes, which is all that Kubernetes keeps of them in a pod's name. One's pod is on the reporting
node, and the other's is not. Their labels differ. CONTROL=1: the names are shorter."""

import atexit
import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
import time
import traceback
import urllib.request
from datetime import datetime, timezone

LM, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", 25000)), os.environ.get("CONTROL") == "1"
D, T0, events = tempfile.mkdtemp(), (time.time() - 3600) // 10 * 10, []


def cleanup():
    sp.run([LM, "down", "--dir", D + "/map"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


def broken(*e):
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


sys.excepthook = broken
atexit.register(cleanup)


def iso(t):
    return datetime.fromtimestamp(T0 + t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def pod(ip, name):
    return {"ip": ip, "end": {"namespace": "shop", "pod_name": name + "-7c9d5b6f48-x7k2p", "labels": ["k8s:app=" + name]}}


def other(ip, *labels, **more):
    return {"ip": ip, "end": {"labels": list(labels)}, **more}


def service(ip, name):
    return other(ip, "reserved:world", service={"namespace": "shop", "name": name})


def event(t, a, aport, b, bport, flags="", reply=False, node="n1", drop=None, xlated=None, **more):
    "One line of `hubble observe -o jsonpb`. With no flags it is UDP."
    ports = {"source_port": aport, "destination_port": bport}
    f = {
        "time": iso(t),
        "verdict": "DROPPED" if drop else "FORWARDED",
        "IP": {"source": a["ip"], "destination": b["ip"]},
        "Type": "L3_L4",
        "node_name": node,
        "l4": {"TCP": {**ports, "flags": {k: True for k in flags.split()}}} if flags else {"UDP": ports},
        **more,
    }
    for side, e in ("source", a), ("destination", b):
        f[side] = e["end"]
        for key in "service", "names":
            if key in e:
                f[f"{side}_{key}"] = e[key]
    if drop:
        f["drop_reason_desc"] = drop
    elif reply is not None:
        f["is_reply"] = reply
    if xlated:
        f["IP"]["source_xlated"] = xlated
    events.append({"flow": f, "node_name": node, "time": f["time"]})


def connection(t, a, aport, b, bport, **more):
    event(t, a, aport, b, bport, "SYN", **more)
    event(t + 0.001, b, bport, a, aport, "SYN ACK", True, **more)
    event(t + 0.002, a, aport, b, bport, "ACK", **more)


def imported():
    "Imports the events into a new cluster. Returns the final edges, as (flows, failed)."
    open(D + "/capture.json", "w").writelines(json.dumps(e) + "\n" for e in sorted(events, key=lambda e: e["time"]))
    sp.run([LM, "up", "--dir", D + "/map", "--port", str(PORT)], check=True, capture_output=True)
    print(
        sp.run(
            [LM, "import", "--hubble-leases", "--to", f"127.0.0.1:{PORT}", D + "/capture.json"], check=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True
        ).stdout.replace(D + "/", "")
    )
    for _ in range(90):
        a = json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/edges?from={iso(0)}&to={iso(600)}", timeout=20))
        if a["edges"] and not any(e.get("provisional") for e in a["edges"]):
            break
        time.sleep(1)
    else:
        raise TimeoutError(a)
    edges = {e["caller"] + " -> " + e["callee"]: (e["flows"], e.get("failed", 0)) for e in a["edges"]}
    print("final edges (flows, failed):", edges)
    return edges


def verdict(bad, text):
    print("BUG: " + text if bad else "OK: the bug did not show")
    sys.exit(int(bool(bad)))


db, cache = pod("10.0.2.7", "db"), pod("10.0.1.20", "cache")
stem = "kestrel-streaming-production-recommendations-platform-api-"[-20 if CONTROL else 0 :]


def replica(ip, name, random, **more):
    return {"ip": ip, "end": {"namespace": "shop", "pod_name": f"{stem}{name}-7c9d5b6f48-"[:58] + random, "labels": ["k8s:app=" + name], **more}}


connection(1, replica("10.0.1.9", "read", "x7k2p", workloads=[{"name": stem + "read", "kind": "Deployment"}]), 40000, db, 5432)
connection(2, replica("10.0.3.9", "write", "b9m4q"), 40000, cache, 6379)
edges = imported()
verdict(f"shop/{stem}read -> shop/cache" in edges, "the calls of ...-write are final as those of ...-read")
