"""Cluster scenes. Usage: nodes.py CASE. Needs root, unshare and nft. $LEASEMAP_OLD is release 0.5.0's program. CONTROL=1 leaves the trigger out."""

from crig import *


def starve(n):
    over = threading.Event()

    def loop():
        for _ in range(3000):
            if over.is_set() or stopping.is_set():
                return
            n.pause()
            time.sleep(0.075)
            n.resume()
            time.sleep(0.025)

    threading.Thread(target=loop, daemon=True).start()
    return over


def tell(ns):
    for n in ns:
        s = n.status()
        say(n.name, s.get("healthy"), [p[:150] for p in s.get("problems", [])[:3]], s.get("troubles"), {m["name"]: m.get("leads") for m in s.get("nodes", [])})


def guard():
    isolate()
    a, b, c = cluster(*FAST)
    fleet(c)
    g = Node("guard", 60)
    spawn("guard.log", AGENT, "guard", "--to", c.to, "--listen", g.to)
    ready = lambda: g.http("/readyz")[0] == 200
    until("the guard", ready)
    cut([a], [b])
    until("the guard to refuse", lambda: not ready())
    time.sleep(10)
    tell([c])
    if not CONTROL:
        starve(a)
    let = until("", ready, 45, must=False)
    tell([c])
    say("guard ready:", let)
    if not let:
        return
    c.stop()
    say("c evicted")
    code = [n.post("/v1/flows", batch(1, None, flow(time.time(), CART), source="x"), limit=12, timeout=5)[0] for n in (a, b)]
    return 200 not in code and "the guard let the node go that carried a broken link: writes get %s" % code


def starved():
    isolate()
    ns = a, b, c = cluster(*FAST)
    fleet(c)
    time.sleep(5)
    tell([c])

    def writes(n, tag):
        worst = 0
        for i in range(1, 40):
            t = time.time()
            n.flows(i, None, flow(t, CART), source=tag)
            worst = max(worst, time.time() - t)
            time.sleep(0.3)
        say(tag, "worst write %.2f" % worst)
        tell([n])

    overs = []
    for n in ns:
        overs.append(starve(n))
        writes(c, "starved-" + n.name)
    overs[2].set()
    overs[1].set()
    time.sleep(1)
    b.kill()
    writes(c, "a-starved-b-dead")
    b.start()
    overs[0].set()
    time.sleep(70)
    tell(ns)


def second():
    isolate()
    founders, others = cluster(*FAST, "--rebuild-after", "15s"), [Node(n, 3 + i) for i, n in enumerate("def")]
    a, d, T = founders[0], others[0], window() - 600
    a.leases(T + 10, *tenants(T))
    a.flows(1, T + 10, flow(T, CART))
    for n in others:
        n.start(*peers(founders))
    healthy(founders + others)
    for n in founders:
        d.cli("nodes", "drain", n.name)
    healthy(founders + others)
    cut(founders, others)
    for n in founders:
        n.kill()
    for n in founders:
        shutil.rmtree(n.dir)
        n.start()
    time.sleep(15)
    healthy(founders, 30)
    if len(a.status()["nodes"]) != 3:
        raise HarnessError("no second cluster was founded")
    heal()
    seq = [0]

    def tries(tag, span):
        t0, acks = time.time(), []
        while time.time() < t0 + span:
            seq[0] += 1
            if a.http("/v1/flows", batch(seq[0], None, flow(time.time(), SEARCH), source="other"), timeout=1)[0] in (200, 202):
                acks.append(round(time.time() - t0, 1))
            time.sleep(0.1)
        say(tag, "acks by the second cluster at", acks[:1], acks[-1:], len(acks))
        return acks

    tries("after the cut", 30)
    tell([a, d])
    late = tries("later", 25)
    for _ in range(3):
        if not CONTROL:
            for n in founders:
                n.kill()
            time.sleep(8)
            for n in founders:
                n.start()
        late += tries("after the founders' restart", 12)
    others[1].kill()
    late += tries("one real node dead", 25)
    others[1].start()
    tell([a, d])
    for n in founders:
        n.kill()
        shutil.rmtree(n.dir)
        n.start(*peers(founders))
        time.sleep(4)
    healthy(founders + others)
    tell([a, d])
    say(brief(a.ask(T, T + 10)))
    return late and "the second cluster acknowledged %d batches after the first had reached it" % len(late)


def upgrade():
    old, T = os.environ["LEASEMAP_OLD"], window() - 3000
    ns = cluster(*FAST, program=old)
    a = ns[0]
    a.leases(T + 10, *tenants(T))
    a.flows(1, T + 10, flow(T, CART))
    a.final(T, T + 10)
    a.cli("backup", path("1.tar"))
    down(ns)
    ns = a, b, c = cluster(*FAST, name="r", program=old, backup=path("1.tar"))
    a.leases(T + 10, *tenants(T), listed=a.leases(T + 10)["restored_at"])
    c.stop()
    time.sleep(8)
    for n in (a, b) if not CONTROL else ():
        n.stop()
        n.start()
        until("ready", lambda: n.http("/readyz")[0] == 200)
        time.sleep(3)
    a.flows(2, T + 20, flow(T + 10, SEARCH))
    down([a, b])
    for n in ns:
        n.program = LEASEMAP
        n.start()
    t = time.time()
    well = healthy(ns, 60, must=False)
    say("healthy", well, time.time() - t)
    tell(ns)
    say(run("grep", "-iE", "warn|error", c.dir + ".log", check=False).text[-900:])
    got = [edges(n.ask(T, T + 20)) for n in ns]
    say(got)
    return (not well or any(len(g) != 2 for g in got)) and "the upgraded cluster is not whole"


def pair():
    "A cluster that 0.5.0 restored once runs on two of its three nodes, and is upgraded. CONTROL=1: b does not restart before it dies."
    old, T = os.environ["LEASEMAP_OLD"], window() - 3000
    ns = cluster(*FAST, program=old)
    a = ns[0]
    a.leases(T + 10, *tenants(T))
    a.flows(1, T + 10, flow(T, CART))
    a.final(T, T + 10)
    a.cli("backup", path("1.tar"))
    down(ns)
    ns = a, b, c = cluster(*FAST, name="r", program=old, backup=path("1.tar"))
    a.leases(T + 10, *tenants(T), listed=a.leases(T + 10)["restored_at"])
    c.stop()
    time.sleep(8)
    if not CONTROL:
        b.stop()
        b.start()
        until("b", lambda: b.http("/readyz")[0] == 200)
    time.sleep(3)
    b.kill()
    time.sleep(3)
    c.start()

    def serve(limit):
        def ok():
            for n in a, c:
                n.cli("nodes", "override", n.name, "--accept-data-loss", check=False, timeout=30)
            return all(n.http("/readyz")[0] == 200 for n in (a, c))

        return until("", ok, limit, must=False)

    if not serve(25):
        tell([a, c])
        raise HarnessError("0.5.0 does not serve")
    c.flows(2, T + 20, flow(T + 10, SEARCH))
    time.sleep(10)
    say("0.5.0 serves on a and c:", edges(c.ask(T, T + 20)))
    down([a, c])
    for n in a, c:
        n.program = LEASEMAP
        n.start()
    well = serve(60)
    tell([a, c])
    if not well and os.environ.get("BACK"):
        say(run("grep", "-m1", "refusing", a.dir + ".log", check=False).text)
        down([a, c])
        for n in a, c:
            n.program = old
            n.start()
        say("back on 0.5.0:", serve(30))
    if not well and os.environ.get("ADVICE"):
        c.stop()
        shutil.rmtree(c.dir)
        c.start()
        say("with c emptied, as the log says:", serve(45))
        tell([a, c])
    return not well and "two sound, current nodes of three refuse each other after the upgrade"


def cert():
    run(LEASEMAP, "credentials", path("creds"), "127.0.0.1")
    host = path("creds/hosts/127.0.0.1")
    say(os.listdir(host), os.listdir(path("creds")))
    Node.ca, Node.token = ssl.create_default_context(cafile=path("creds/ca.pem")), open(path("creds/admin.token")).read().split()[-1]
    ns = cluster(*FAST, "--credentials", host)
    crt, key = [host + "/" + next(f for f in os.listdir(host) if f.startswith("node") and ("key" in f) == k) for k in (False, True)]
    cakey = path("creds", next(f for f in os.listdir(path("creds")) if "key" in f))
    for i, use in enumerate(["extendedKeyUsage=serverAuth", "extendedKeyUsage=clientAuth", "", "extendedKeyUsage=clientAuth,serverAuth"]):
        run("openssl", "req", "-new", "-key", key, "-subj", "/CN=n", "-out", path("csr"))
        run(
            "openssl",
            "x509",
            "-req",
            "-in",
            path("csr"),
            "-CA",
            path("creds/ca.pem"),
            "-CAkey",
            cakey,
            "-days",
            90,
            "-extfile",
            write("ext", "subjectAltName=IP:127.0.0.1\n" + use),
            "-out",
            path("new"),
        )
        os.rename(path("new"), crt)
        time.sleep(8)
        say(use)
        tell(ns[:1])
        ns[0].flows(i + 1, None, flow(time.time(), CART))


def nocreate():
    T = window() - 3000
    ns = cluster(*FAST)
    a = ns[0]
    a.leases(T + 10, *tenants(T))
    a.flows(1, T + 10, flow(T, CART))
    a.final(T, T + 10)
    a.cli("backup", path("1.tar"))
    down(ns)
    for n in ns:
        shutil.rmtree(n.dir)
        run(LEASEMAP, "restore", path("1.tar"), "--data", n.dir, "--name", n.name, "--founders", ",".join(f"{m.name}={m.peer}" for m in ns))
        n.start("--create=false", *peers(ns))
    healthy(ns)
    a, b, c = ns
    say(edges(a.ask(T, T + 10)))
    down(ns)
    shutil.rmtree(c.dir)
    c = Node("c", 7)
    ns = [a, b, c]
    for n in ns:
        n.start(*peers(ns))
    time.sleep(8)
    tell(ns)
    for n in a, b:
        say(n.cli("nodes", "override", n.name, "--accept-data-loss", check=False).text)
    healthy(ns)
    say(edges(c.ask(T, T + 10)))


def narrow():
    import random

    isolate()
    ns = a, b, c = cluster(*FAST, "--disk-budget", "1")
    T = window() - 600
    for k in range(6):
        a.leases(
            None,
            *[
                dict(acquire(T + random.random(), "10.%d.%d.%d" % (k + 10, i >> 8, i & 255), "s%d" % (i % 99)), workload=os.urandom(24).hex())
                for i in range(40000)
            ],
        )
    same = [dict(acquire(T, "10.9.%d.%d" % (i >> 8, i & 255), "s" * 200), workload="w" * 200 + str(i % 3)) for i in range(40000)]
    for _ in range(25):
        if run("find", a.dir, "-type", "f", "-size", "+3000k", "-not", "-path", "*/wal/*").text:
            break
        a.leases(None, *same)
    a.leases(T + 10, *tenants(T))
    a.flows(1, T + 10, flow(T, CART))
    time.sleep(10)
    c.kill()
    say(run("find", c.dir, "-type", "f", "-size", "+500k", "-printf", "%s %P\n").text)
    shutil.rmtree(c.dir)
    run("ip", "link", "set", "lo", "mtu", 1500)
    run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "600kbit")
    run("tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32", "match", "ip", "dport", c.port + 100, "0xffff", "flowid", "1:1")
    c.start()
    t = time.time()
    well = healthy(ns, 330, must=False)
    say(well, time.time() - t, run("tc", "-s", "class", "show", "dev", "lo").text[:260])
    tell(ns)
    return not well and "no snapshot crosses the link"


main(globals()[MODE])
