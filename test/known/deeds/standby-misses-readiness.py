"""While the standby is stopped (CASE=cut: cut off from the API server), checkout is unready for a moment, and cart ready for a moment. The first copy
reports the first half of each, and dies. The standby returns and takes over. CONTROL=1: the standby is never away."""

from rig import *

CUT = os.environ.get("CASE") == "cut"
k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
IP = {"checkout": "10.244.0.3", "cart": "10.244.0.4", "dead": "10.244.0.5"}
T = {n: k.run(n, n, ip) for n, ip in IP.items()}


def ready(n, yes):
    k.status(n, IP[n], {**container(running(T[n])), "ready": yes})


for i, n in enumerate(IP):
    k("POST", "services", {"metadata": {"name": n}, "spec": {"clusterIP": f"10.96.0.{9 + i}", "selector": {"name": n}, "ports": [{"port": 80}]}})
ready("cart", False)
ready("dead", False)
p = k.proxy()
first = copy(k, False)
standby = copy(k, True, config="proxied")
await_owner("10.96.0.9", "default/checkout")


def load():
    for _ in range(900):
        call("10.244.0.2", "10.244.0.3:80")
        call("10.244.0.2", "10.96.0.10:80", True)
        call("10.244.0.2", "10.96.0.11:80", True)
        time.sleep(0.5)


threading.Thread(target=load, daemon=True).start()
time.sleep(40)
if not CONTROL:
    p.cut("reset") if CUT else stop(standby)
ready("checkout", False)
ready("cart", True)
time.sleep(5)
stop(first, signal.SIGKILL)
ready("checkout", True)
ready("cart", False)
time.sleep(2)
if not CONTROL:
    p.cut(None) if CUT else copy(k, True)
until("the takeover", lambda: "sending leases" in log("agent-k8s-standby"), 200)
for wait in 25, 50:
    time.sleep(wait)
    W = {}
    for n in IP:
        a = api(f"edges?callee=default/{n}&since=20s")
        W[n] = [w for w in a.get("warnings") or [] if w["code"] == "no_ready_workloads"]
        print(n, W[n], a.get("unready_since"), [(f["caller"], f.get("unready_since")) for f in a.get("failing") or []], flush=True)
print(leasemap("callers", "default/checkout", "--since", "20s", "--to", TO, check=False), leasemap("failing", "--to", TO, check=False))
print([l for l in urllib.request.urlopen(f"http://{TO}/metrics/failing").read().decode().splitlines() if "since_timestamp_seconds{" in l])
assert W["dead"]
verdict(
    W["checkout"] or not W["cart"], f"checkout is ready, and said to be unready: {bool(W['checkout'])}; cart is unready, and not said to be: {not W['cart']}"
)
