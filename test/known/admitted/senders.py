"""Senders and finality. The argument names a case, and CONTROL=1 leaves its trigger out."""

from rig import *

T = window() - 600


def last():
    """faults-1: a `last` with no run is delayed, and its successor is then silent for 70 s. The control never delivers it."""
    a = cluster(*FAST)[0]
    a.leases(t := time.time(), *tenants(T))
    every(lambda _: (a.leases(time.time(), source="other"), a.flows(0, time.time(), source="steady")))
    delayed = Delay(a, "/v1/leases", {"source": "sched", "events": [], "complete_before": stamp(t), "last": True})
    a.leases(time.time())
    CONTROL or delayed.deliver()
    t = window() + 20
    a.flows(1, None, flow(t + 5, CART), last=True)
    time.sleep(70)
    say(a.leases(time.time(), acquire(t, CART, "job")))
    say(brief(got := a.final(t, t + 10)))
    return ("cart", "checkout") in edges(got) and "a live lease source was ended, and the previous tenant is final"


def partition():
    """tally-4: a probe starts beyond a firewall that rejects, with default settings. The control announces it. Needs root and nft."""
    isolate()
    a, b, c = cluster()
    fleet(a)
    if CONTROL:
        a.cli("sources", "declare", "probe", "--kind", "flows")
    cut([a, b], [c], "reject with tcp reset")
    body = batch(1, None, flow(t := window() + 10, SEARCH))
    sleep_to(t)
    say("beyond the cut the probe gets", c.post("/v1/flows", body, limit=50, timeout=5)[0])
    say(brief(got := a.ask(t, t + 10, callee="checkout")))
    heal()
    say("afterwards it gets", c.post("/v1/flows", body))
    return not codes(got) and "a final window lacks a caller whose probe the cluster was refusing, with no warning"


def away(limits=()):
    """k-19: a probe is away for longer than `silence`. This fails only if its caller is hidden with no warning."""
    a = cluster(*FAST, *(() if CONTROL else ("--silence", "8s", *limits)))[0]
    fleet(a)
    a.flows(1, time.time(), flow(time.time() - 1, SEARCH))
    sleep_to((t := window() + 50) + 15)
    say("away:", brief(got := a.ask(t, t + 10, callee="checkout")), a.sources()["probe"]["state"])
    say(a.post("/v1/flows", batch(2, time.time(), flow(t, SEARCH))))
    time.sleep(3)
    say("back:", brief(back := a.ask(t, t + 10, callee="checkout")))
    return not (codes(got) and (edges(back) or edges(back, "late"))) and "a final window lacks a dead probe's caller, with no warning"


def retired():
    """k-43: the same, for longer than `mass-silence` after it was passed over."""
    return away(("--mass-silence", "10s"))


def overlap():
    """k-24: two fleets lease one address with plain acquires, and both release it. The control has until_released."""
    a, how = cluster(*FAST)[0], {"until_released": CONTROL}
    a.cli("sources", "declare", "east", "--kind", "leases")
    a.leases(T + 60, acquire(T, CHECKOUT, "checkout"), acquire(T, CART, "cart", **how), released(T + 50, CART, "cart"), source="west")
    a.leases(T + 60, acquire(T + 10, CART, "job", **how), released(T + 30, CART, "job"), source="east")
    a.flows(1, T + 60, flow(T + 15, CART))
    say(brief(got := a.final(T + 10, T + 20)))
    return ("job", "checkout") in edges(got) and not codes(got) and "the other fleet's tenant is final, with no notice"


def one_name():
    """k-24: two lease senders, with runs of their own and no instance, share a name. The control names instances."""
    a = cluster(*FAST)[0]

    def send(who, before, *events):
        return a.post(
            "/v1/leases", {"source": "sched", "run": who, "complete_before": stamp(before), "events": events, **({"instance": who} if CONTROL else {})}
        )

    send("west", T + 5, *tenants(T))
    a.flows(1, T + 60, flow(T + 15, CART))
    for i in range(1, 7):
        send("east", T + 5 * i), send("west", T + 5), time.sleep(1)
    say(send("west", T + 30, acquire(T + 10, CART, "job")))
    time.sleep(3)
    say(brief(got := a.ask(T + 10, T + 20)))
    return ("cart", "checkout") in edges(got) and "one sender's progress made the other's previous tenant final"


def reuse():
    """k-41: a batch's name is used for other flows, and both are in final windows. The control reuses one of the newest names."""
    a = cluster(*FAST)[0]
    a.leases(T + 100, *tenants(T))
    for seq in range(1, 71):
        a.flows(seq, T + seq, flow(T + seq - 1, CART))
    a.final(T, T + 70)
    fleet(a), every(lambda _: a.flows(0, time.time()))
    say("with live flows:", a.post("/v1/flows", batch(2, None, flow(time.time(), SEARCH)))[0])
    taken = until("", lambda: a.post("/v1/flows", batch(70 if CONTROL else 1, None, flow(T + 30, SEARCH)))[0] == 200, 70, False)
    say(brief(got := a.ask(T, T + 70)))
    return taken and not edges(got, "late") and "other flows got 200 duplicate, and are nowhere"


def misspelt():
    """k-42: a misspelt field is ignored, as H2 promises. This fails only if the flow itself is lost."""
    a = cluster(*FAST)[0]
    a.leases(T + 10, *tenants(T))
    say(a.flows(1, T + 10, flow(T, CART, **{"failed" if CONTROL else "faild": True})))
    say(brief(got := a.final(T, T + 10)), "failed:", got.get("failed"))
    return not edges(got) and "the flow is lost"


def slow(by=1200):
    """core-12: a probe joins with a clock that is 20 minutes slow, and `silence` is 10 s. The control's clock is right."""
    a, by, answers = cluster(*FAST, "--silence", "10s")[0], 0 if CONTROL else by, set()
    fleet(a)
    a.final(window() - 20, window() - 10)
    every(lambda n: answers.add(a.post("/v1/flows", batch(n, now := time.time() - by, flow(now - 0.1, SEARCH), clock=stamp(now)))[0]))
    sleep_to((t := window() + 10) + 50)
    say("the probe got", answers, "| listed:", "probe" in a.sources(), "|", brief(got := a.ask(t, t + 10, callee="checkout")), codes(a.status()))
    if seconds(got["final_before"]) < t + 10:
        return "a probe whose flows are all late holds everybody's finality far beyond silence"
    return not edges(got) and not codes(got) and "a final window lacks the caller of a probe that is being refused, with no warning"


def very_slow():
    return slow(7200)


def uploads():
    """core-7: one sender's eight large uploads to one node stall again and again. The control has two."""
    a, b, c = cluster("--close-delay", "2s")
    fleet(a)

    def upload(_):
        try:
            with socket.create_connection(("127.0.0.1", c.port), 10) as s:
                s.sendall(b"POST /v1/flows HTTP/1.1\r\nHost: localhost\r\nContent-Length: 30000000\r\n\r\n{" + b" " * 25000000)
                s.recv(100)
        except OSError:
            pass

    for _ in range(2 if CONTROL else 8):
        every(upload, limit=60)
    sleep_to((t := window() + 10) + 50)
    say(brief(got := a.ask(t, t + 10)), "paused:", a.status()["paused"])
    return seconds(got["final_before"]) < t + 10 and "one stalling sender stops finality for the whole cluster"


def secured():
    run(LEASEMAP, "credentials", path("creds"), "127.0.0.1")
    Node.ca, Node.token = ssl.create_default_context(cafile=path("creds/ca.pem")), open(path("creds/admin.token")).read().strip()
    return cluster(*FAST, "--credentials", path("creds/hosts/127.0.0.1"))[0]


def clone():
    """k-35: a cloned machine sends under another probe's name, while that is away for 30 s. The control has its own name."""
    a = secured()
    fleet(a)
    token, began = open(path("creds/flows.token")).read().strip(), stamp(time.time())
    every(
        lambda n: a.post(
            "/v1/flows",
            batch(n, time.time(), flow(time.time(), CART, SEARCH), run="clone", source="own" if CONTROL else "probe", watching_since=began),
            token=token,
        )
    )
    for seq in 1, 2, 3:
        a.send("/v1/flows", batch(seq, time.time(), flow(time.time(), SEARCH), watching_since=began), token=token), time.sleep(1)
    sleep_to((t := window() + 10) + 25)
    say(brief(a.ask(t, t + 10, callee="checkout")))
    say(answer := a.post("/v1/flows", batch(4, time.time(), flow(t, SEARCH)), token=token))
    return answer[0] == 202 and "a namesake's progress closed a probe's windows, with no warning"


def wrong_token():
    """k-35: an import of leases and flows is given the flows token. The control has the admin's."""
    a = secured()
    fleet(a)
    file = write("both.jsonl", json.dumps(acquire(now := time.time(), "10.4.0.50", "job")) + "\n" + json.dumps(flow(now, "10.4.0.50")) + "\n")
    say(a.cli("import", file, "--ca", path("creds/ca.pem"), "--token", "@" + path("creds", "admin.token" if CONTROL else "flows.token"), check=False).text)
    got = a.final(window() + 10, window() + 20, wait=50, must=False)
    say([(s["name"], s["kind"], s["state"]) for s in a.get("/v1/sources")["sources"]])
    return not got and "an import that its token could never finish holds the watermarks"


main(globals()[MODE.replace("-", "_")])
