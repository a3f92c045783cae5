"""census-2: while late leases move them, witnesses, undirected flows or requests are in an answer twice or not at all.
KIND=witness (default), undirected, request or flow. CONTROL=1: the leases come before the questions."""

from rig import *

KIND = os.environ.get("KIND", "witness")


def main():
    c = Cluster(3).up()
    T, N = time.time() - 40, 60
    ip = lambda i: "10.1.0.%d" % (i + 1)
    c.post(
        "/v1/leases",
        {
            "source": "k8s",
            "complete_before": iso(T - 20),
            "events": [acquire("10.2.0.1", "db", T - 20), acquire("10.2.0.2", "gw", T - 20, role="gateway")]
            + [acquire(ip(i), "old%d" % i, T - 20) for i in range(N)],
        },
    )
    more = {"witness": {"kind": "witness"}, "undirected": {"undirected": True}}.get(KIND, {})
    records = (
        {"requests": [{**flow(T, ip(i), "10.2.0.2"), "backend": "10.2.0.1:80", "status": 200} for i in range(N)]}
        if KIND == "request"
        else {"flows": [flow(T, ip(i), "10.2.0.1", **more) for i in range(N)]}
    )
    c.post("/v1/flows", {"source": "probe", "run": "r", "seq": 1, "watching_since": iso(T - 20), **records})
    every(0.5, lambda: c.post("/v1/flows", {"source": "probe", "run": "r", "flows": [], "complete_before": iso(time.time())}))

    def callers(n):
        a = c.ask(n, "/v1/edges", callee="db", from_=T - 10, to=T + 10, limit=0)
        return a, sorted(int(e["caller"][3:]) for e in a["edges"] + a["possible_callers"])

    wait("the records", lambda: all(callers(n)[1] == list(range(N)) for n in range(3)))

    def late():
        for i in range(N):
            c.post("/v1/leases", {"source": "k8s", "events": [acquire(ip(i), "new%d" % i, T - 5)]})
            time.sleep(0.02 if CONTROL else 0.4)

    sender = threading.Thread(target=late, daemon=True)
    sender.start()
    if CONTROL:
        sender.join(), time.sleep(3)
    asked, wrong, end = 0, [], time.time() + 25
    while time.time() < end:
        a, got = callers(asked % 3)
        asked += 1
        if got != list(range(N)):
            wrong.append(("missing", sorted(set(range(N)) - set(got)), "twice", sorted({i for i in got if got.count(i) > 1}), codes(a)))
        time.sleep(0.003)
    print(asked, "fresh answers;", sum(bool(w[1]) for w in wrong), "lack a call;", sum(bool(w[3]) for w in wrong), "have one twice;", wrong[:3])
    return wrong and "%d of %d fresh answers lack an acknowledged %s, or have it twice" % (len(wrong), asked, KIND)


run(main)
