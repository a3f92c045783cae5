"""Both copies watch as services lose their last ready pod (gone*: deleted; sick*: fails its probe; late*: the same, reported 2 s later). The first copy
dies within --delay of that, and the standby takes over. CONTROL=1: it dies later than --delay. KINDS narrows the verdict."""

import re

from rig import *

k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
S = [f"{kind}{i}" for kind in ("gone", "sick", "late") for i in range(8)]
IP = {n: f"10.244.0.{10 + i}" for i, n in enumerate(S)}
VIP = {n: f"10.96.0.{10 + i}" for i, n in enumerate(S)}
T = {n: k.run(n, n, IP[n]) for n in S}
for n in S:
    k("POST", "services", {"metadata": {"name": n}, "spec": {"clusterIP": VIP[n], "selector": {"name": n}, "ports": [{"port": 80}]}})
first = copy(k, False)
time.sleep(0.5)
copy(k, True)
await_owner(VIP[S[-1]], "default/" + S[-1])
calls(12, *[("10.244.0.2", IP[n] + ":80") for n in S])
for n in S:
    if n[0] == "g":
        k.end(n, IP[n], T[n])
    else:
        k.status(
            n,
            IP[n],
            {**container(running(T[n])), "ready": False},
            conditions=[{"type": "Ready", "status": "False", "lastTransitionTime": second(time.time() - 2 * (n[0] == "l"))}],
        )
    time.sleep(0.13)
threading.Thread(target=calls, args=(400, *[("10.244.0.2", VIP[n] + ":80") for n in S]), kwargs={"failed": True}, daemon=True).start()


def look(when):
    lack = [n for n in S if not api(f"edges?callee=default/{n}&since=20s").get("unready_since")]
    pages = re.findall(
        r'since_timestamp_seconds\{root="true",service="default/([^"]*)"', urllib.request.urlopen(f"http://{TO}/metrics/failing").read().decode()
    )
    print(when, "not said to be unready:", lack, "pages:", pages, flush=True)
    return lack


time.sleep(40 if CONTROL else 5)
assert not look("before")
stop(first, signal.SIGKILL)
time.sleep(75)
look("waiting")
until("the takeover", lambda: "sending leases" in log("agent-k8s-standby"), 200)
time.sleep(5)
look("5 s after")
time.sleep(45)
lack = look("50 s after")
if lack:
    print(leasemap("callers", "default/" + lack[-1], "--since", "20s", "--to", TO, check=False), leasemap("failing", "--to", TO, check=False))
lack = [n for n in lack if n[:4] in os.environ.get("KINDS", "gone sick late")]
verdict(lack, f"after the takeover {lack} are no longer said to have no ready workloads")
