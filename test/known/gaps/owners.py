"""More ways to a wrong owner. The argument names the story, and CONTROL=1 leaves its trigger out."""

from typing import Any

from program import *

CART = acquire(IP, "cart", 10)


def listing(c: Cluster, t: float, *claims: Any) -> Any:
    return c.post("/v1/leases", {"source": "scheduler", "open": True, "run": str(t), "claims": claims, "complete_before": at(t)})


def claim(address: str, service: str, start: float = 0, **more: Any) -> Any:
    return {"address": address, "workload": service, "service": service, "sure": {"from": at(start)}, **more}


def send_flows(c: Cluster, flows: list[Any], t: float) -> None:
    c.post("/v1/flows", {"source": "probe", "run": "r", "seq": 1, "complete_before": at(t), "flows": flows})
    final(c, t)


def upgrade(c: Cluster, program: str) -> None:
    for n in range(3):
        c.stop(n, signal.SIGTERM)
    c.program = program
    for n in range(3):
        c.start(n)
    c.healthy()


def line_ended() -> str:
    """moors-4: a line ends in the stop of a program that has closed, and is archived. In the control it goes on."""
    c, p = Cluster().up(), Program("program")
    p.do("send", [DB], 100)
    listing(c, 5000, claim(IP, "spare", yields="meanwhile", sure={"from": at(120)} | ({} if CONTROL else {"until": at(380)})))
    p.do("close")
    send_flows(c, [flow(350, IP, "10.0.0.1")], 5000)
    time.sleep(5)
    Program("program").step([], [DB], 5010)
    time.sleep(2)
    return "" if "leases_unwatched" in codes(view(c, "edges", 350, 360)) else "the settled part of the stop has no notice"


def hidden_backend() -> str:
    """moors-7: a restart takes the range that a proxy's backend is in. In the control the program does not restart."""
    c, p, held = Cluster(flags=["--await-leases", "scheduler"]).up(), Program(), [CART, acquire("10.0.0.3", "lb", role="proxy"), acquire("10.0.0.4", "dns")]
    other(c, [acquire("10.0.0.128/25", "db")], 400)
    p.step(held, held, 200)
    (p if CONTROL else Program()).step([], held, 400)
    send_flows(c, [flow(300, IP, "10.0.0.3"), flow(300, "10.0.0.3", "10.0.0.129"), flow(300, "10.0.0.3", "10.0.0.4", 53)], 400)
    return "the proxy's caller has an edge to its DNS server" if view(c, "edges", 300, 310, callee="dns")["edges"] else ""


def renewed_first() -> str:
    """moors-9: a retired program lists a lease that another source's late acquire had ended. In the control that acquire comes first."""
    old, p, later = Cluster().up(), Program(), [acquire(IP, "job", 300)]
    other(old, [], 200)
    p.step([CART], [CART], 200)
    c = restore(old, backup(old))
    retire(c)
    due = other(c, later * CONTROL, 200)["restored_at"]
    p.step([], [CART], time.time() - BASE)
    c.post("/v1/leases", {"source": "network", "run": "r", "events": later, "complete_before": at(400), "listed": due})
    return "the previous tenant has the address" if c.ask(0, "/v1/whois", address=IP, at=time.time() + 5)["service"] == "cart" else ""


def call_dead_tenant(scope: str) -> tuple[str, Any]:
    """Returns the callee of a call to an address whose tenant has gone, and the answer's ranges."""
    c = Cluster(flags=["--await-leases", "scheduler"]).up()
    other(c, [acquire("0.0.0.0/0", "internet")], 400)
    Program(scope=scope).step([DB, CART, release(IP, "cart", 100)], [DB], 400)
    send_flows(c, [flow(105, "10.0.0.1", IP, failed=True)], 400)
    answer = view(c, "edges", 100, 110)
    return answer["edges"][0]["callee"], answer.get("ranges")


def between_tenants() -> str:
    """k-25, with a scope."""
    return "" if call_dead_tenant("10.0.0.0/24")[0] == "(unattributed)" else "a call to a scheduler's vacant address has a callee"


def range_has_the_call() -> str:
    """k-25: the scheduler has no scope. In the control it has one."""
    return "a range has the call to a scheduler's vacant address" if call_dead_tenant("10.0.0.0/24" * CONTROL)[0] == "internet" else ""


def between_unscoped() -> str:
    """k-25, with no scope: the answer says that the callee is any address of a range that had no known tenant."""
    return "" if call_dead_tenant("") == ("internet", {"internet": ["0.0.0.0/0"]}) else "the answer passes a range off as one service"


def no_cluster_id() -> str:
    """backup-5: a sender goes on at an empty cluster that replaces its own. In the control it repeats cluster_id."""
    old = Cluster().up()
    named = {"cluster_id": other(old, [DB, CART], 200)["cluster_id"]} if CONTROL else {}
    c = Cluster(flags=["--await-leases", "network", "--replacing"], port=PORT + 10).up()
    report(c, "ranges", [acquire("10.0.0.0/24", "office")], [])
    report(c, "network", [], [DB, CART], **named)
    return "" if caller(c) == "cart" else "a live tenant's calls are not its own"


def kept_role() -> str:
    """tenants-12: $LEASEMAP_OLD takes a role and its correction, and is then upgraded. In the control the cluster is new all along."""
    c = Cluster(program=LEASEMAP if CONTROL else os.environ["LEASEMAP_OLD"]).up()
    route = {"service": "edge", "port": 443, "backend": "checkout", "backend_port": 80, "sure": {"from": at(0)}}
    epoch = listing(c, 0, claim(IP, "cart"), claim("10.0.0.2", "edge", role="gateway"), claim("10.0.0.3", "checkout", role="proxy"), route)["epoch"]
    c.post("/v1/leases", {"source": "scheduler", "epoch": epoch, "revision": 1, "claims": [claim("10.0.0.3", "checkout")], "complete_before": at(200)})
    upgrade(c, LEASEMAP)
    send_flows(c, [flow(100, IP, "10.0.0.2", 443), flow(100, "10.0.0.2", "10.0.0.3")], 200)
    return "a backend that was never a middlebox is taken for one" if any(e["unresolved"] for e in view(c, "edges", 100, 110)["edges"]) else ""


def ended_role() -> str:
    """roles-1: a proxy has no pods at the upgrade, and its service also has a plain job. In the control the cluster is new all along."""
    c = Cluster(program=LEASEMAP if CONTROL else os.environ["LEASEMAP_OLD"], flags=["--outage-pause", "3s"]).up()
    leases = [acquire(IP, "cart"), acquire("10.0.0.2", "gw", role="gateway"), acquire("10.0.0.3", "envoy", role="proxy"), acquire("10.0.0.4", "checkout")]
    leases += [acquire("10.0.0.5", "envoy", workload="renew-certificates"), release("10.0.0.3", "envoy", 100)]
    for service, port, backend in ("gw", 443, "envoy"), ("envoy", 80, "checkout"):
        leases.append({"kind": "route", "time": at(0), "service": service, "port": port, "backend": backend, "backend_port": 80})
    other(c, leases, 7200)
    send_flows(c, [flow(t, IP, "10.0.0.2", 443, failed=True) for t in range(7000, 7030)], 7200)
    time.sleep(35)  # The proxy's lease is archived.
    upgrade(c, LEASEMAP)
    other(c, [], 7500)
    flows = [flow(t, IP, "10.0.0.2", 443, failed=True) for t in range(7300, 7330)]
    c.post("/v1/flows", {"source": "probe", "run": "r", "seq": 2, "complete_before": at(7500), "flows": flows})
    final(c, 7500)
    answers = [view(c, "edges", t, t + 30, callee="checkout") for t in (7000, 7300)]
    callers = [[e["caller"] for e in a["edges"] or []] for a in answers]
    print(
        "checkout's callers before and after the upgrade:", callers, [codes(a) for a in answers], [[f["caller"] for f in a["failing"] or []] for a in answers]
    )
    return "" if callers[0] == callers[1] else "the upgrade has ended a true role, so checkout has lost its caller"


def sealed_targets() -> str:
    """disks-6: release 0.4.1, of which one node takes snapshots early, is upgraded by way of $LEASEMAP_OLD. The control skips that release."""
    c = Cluster(flags=["--outage-pause", "3s"])
    os.mkdir(c.dir + "/old")
    subprocess.run('git -C "$SRC" archive b3e646f6 | tar -x && go build -trimpath -o leasemap ./cmd/leasemap', shell=True, check=True, cwd=c.dir + "/old")
    c.program = c.dir + "/old/leasemap"
    for n in range(3):
        c.start(n, *["--disk-budget", "1"] * (n == 2), create=True)
    c.healthy()
    leases = [acquire(f"10.0.0.{n}", s, role="gateway" if s == "gw" else "service") for n, s in enumerate(["web", "gw", "shop.svc", "checkout", "search"], 1)]
    routes = [
        {"kind": "route", "time": at(0), "service": service, "port": port, "backend": backend, "backend_port": to}
        for service, port, backend, to in [("gw", 443, "shop.svc", 80), ("shop.svc", 80, "checkout", 8080), ("shop.svc", 81, "search", 8080)]
    ]
    other(c, leases + routes, 960)
    send_flows(c, [f for t in range(60, 180) for f in (flow(t, "10.0.0.1", "10.0.0.2", 443, failed=True), flow(t, "10.0.0.1", "10.0.0.5", 8080))], 360)
    time.sleep(8)
    far = [f"[2001:{os.urandom(14).hex(':', 2)}]" for _ in range(100000)]
    padding = [flow(460, a, b) for a, b in zip(far[::2], far[1::2], strict=True)]
    for seq in range(2, 55):  # Later flows, for two segments of the log.
        c.post("/v1/flows", {"source": "probe", "run": "r", "seq": seq, "flows": padding})
    for program in [os.environ["LEASEMAP_OLD"]] * (not CONTROL) + [LEASEMAP]:
        time.sleep(8)
        upgrade(c, program)
    time.sleep(8)
    failing = [[view(c, "edges", 60, 180, n, callee=callee)["failing"] for callee in ("checkout", "search")] for n in range(3)]
    return "" if failing == [failing[0]] * 3 else f"the nodes disagree on who was failing in final windows: {failing}"


run(globals()[sys.argv[1].replace("-", "_")])
