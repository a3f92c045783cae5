"""A blast radius confirms a caller that has no call in the range, and gives it the counts of its outage, even those from after the range.

Takes $LEASEMAP, and uses the ports from $PORT to $PORT+5. With CONTROL=1 that caller's calls succeed.
Exits 1 if the bug shows, 0 if not, and 2 if the harness failed."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from datetime import datetime, timezone

CONTROL = os.environ.get("CONTROL") == "1"
ADDRESS = {"web": "10.0.0.1", "shop": "10.0.0.2", "orders": "10.0.0.3"}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def at(i):
    return f"127.0.0.1:{int(os.environ['PORT']) + i}"


def iso(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def call(path, body=None, node=0, until=lambda answer: True):
    """Repeats a request until it has an answer that suits."""
    end = time.time() + 90
    while time.time() < end:
        try:
            answer = json.load(opener.open(f"http://{at(node)}{path}", body and json.dumps(body).encode(), 10))
            if until(answer):
                return answer
        except urllib.error.HTTPError as e:
            if e.code not in (429, 503):
                raise RuntimeError(f"{path}: {e.code} {e.read()}")
        except OSError:
            pass
        time.sleep(0.3)
    raise TimeoutError(path)


def run(folder, nodes):
    binary = os.environ["LEASEMAP"]
    for i in range(6):
        socket.create_server(("127.0.0.1", int(os.environ["PORT"]) + i)).close()  # Fails if another program has it.
    for i in range(3):
        nodes.append(
            subprocess.Popen(
                [
                    binary,
                    "serve",
                    "--data",
                    f"{folder}/{i}",
                    "--name",
                    f"n{i}",
                    "--listen",
                    at(i),
                    "--peer-listen",
                    at(3 + i),
                    "--peers",
                    ",".join(at(3 + j) for j in range(3)),
                    "--close-delay",
                    "1s",
                    "--outage-pause",
                    "1s",
                    "--disk-budget",
                    "30000000",
                ],
                stderr=subprocess.DEVNULL,
            )
        )
    subprocess.run([binary, "init", "--to", ",".join(map(at, range(3)))], check=True, timeout=120, stdout=subprocess.DEVNULL)
    call("/v1/status", until=lambda s: s.get("healthy"))

    start, flows = int(time.time()) // 10 * 10 - 600, []
    events = [{"kind": "acquire", "time": iso(start - 60), "address": a, "workload": s + "-1", "service": s} for s, a in ADDRESS.items()]

    def calls(window, caller, callee, port, n, failed=0):
        for i in range(n):
            flows.append(
                {
                    "time": iso(start + 10 * window + 0.5 + 9 * i / n),
                    "src": f"{ADDRESS[caller]}:{40000 + len(flows)}",
                    "dst": f"{ADDRESS[callee]}:{port}",
                    "failed": i < failed,
                }
            )

    for w in range(12):
        calls(w, "shop", "orders", 8080, 10)
    for w in (3, 9):  # web calls only before and after the range, which is windows 5 to 7.
        calls(w, "web", "orders", 8080, 25, 0 if CONTROL else 25)  # The trigger: those calls fail.
    call("/v1/leases", {"source": "scheduler", "events": events, "complete_before": iso(start - 1)})
    call("/v1/flows", {"source": "probe", "run": "r", "seq": 1, "flows": flows, "complete_before": iso(start + 300)})
    call("/v1/leases", {"source": "scheduler", "events": [], "complete_before": iso(start + 300)})

    def final(a):
        return not a["stale"] and a["windows"] and all(w["state"] == "final" for w in a["windows"])

    span, wrong = f"from={iso(start + 50)}&to={iso(start + 80)}", False
    for node in range(3):
        call(
            f"/v1/edges?callee=orders&from={iso(start)}&to={iso(start + 120)}",
            node=node,
            until=lambda a: final(a) and (CONTROL or any(f.get("outage") for f in a["failing"])),
        )
        edges = call(f"/v1/edges?callee=orders&{span}", node=node, until=final)
        blast = call(f"/v1/blast?service=orders&depth=1&{span}", node=node, until=final)
        called, quiet = [(e["caller"], e["flows"]) for e in edges["edges"]], [q["caller"] for q in edges["quiet_callers"]]
        confirmed, doubtful = ([(d["service"], d["flows"], d["certainty"]) for d in blast[key]] for key in ("confirmed", "doubtful"))
        print(f"n{node}: edges {called}, quiet {quiet}; blast confirmed {confirmed}, doubtful {doubtful}")
        if called != [("shop", 30)] or quiet != ["web"]:
            raise RuntimeError("the edges are not what was sent")
        wrong |= any(service == "web" and flows > 0 for service, flows, _ in confirmed + doubtful)
    print("BUG: the blast radius gives a quiet caller flows that are not in the range" if wrong else "The blast radius agrees with the edges")
    return int(wrong)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder, nodes = tempfile.mkdtemp(prefix="leasemap-"), []
    try:
        code = run(folder, nodes)
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for p in nodes:
            p.kill()
            p.wait()
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)
