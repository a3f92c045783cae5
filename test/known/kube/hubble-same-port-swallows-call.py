#!/usr/bin/env python3
"""Calls to a Service are taken for the other side of a NAT, because the caller used the same source port for an unrelated call.
web's call to pay is dropped, and 12 s later its kernel picks that port for db. cart sends from one UDP socket to a Service and to a pod.
CONTROL=1: the second calls have another source port."""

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


web, cart, db, logs = pod("10.0.1.5", "web"), pod("10.0.1.6", "cart"), pod("10.0.2.7", "db"), pod("10.0.2.9", "logs")
event(1, web, 40000, service("10.96.0.9", "pay"), 80, "SYN", drop="SERVICE_BACKEND_NOT_FOUND")
connection(13, web, 40000 + 2 * CONTROL, db, 5432)
for t in range(1, 60, 5):
    event(t, cart, 50000, service("10.96.0.13", "metrics"), 8125)
    event(t + 0.5, cart, 50000 + 2 * CONTROL, logs, 514)
edges = imported()
missing = [e for e in ("shop/web -> shop/pay", "shop/cart -> shop/metrics") if e not in edges]
verdict(missing, f"real edges are missing from final windows: {missing}")
