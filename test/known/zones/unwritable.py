"""A dead node's copies go to a node that status knows can create no files. CONTROL=1 leaves it its inodes."""

from zrig import *


def test():
    ns = [Node(n, i) for i, n in enumerate("abcde")]
    a, b, e = ns[0], ns[1], ns[4]
    disk(a, "size=1500m,nr_inodes=500")
    for n in ns:
        n.start("--create", *peers(ns), *FAST, "--rebuild-after", "10s", "--disk-budget", "1")
    healthy(ns)
    if os.environ.get("LOAD", "1") == "1":  # So that logs are cut, and a new copy needs a snapshot.
        address = lambda: "[2001:" + ":".join(os.urandom(2).hex() for _ in range(7)) + "]:80"
        U = window() - 31000
        many = [{"time": stamp(U), "src": address(), "dst": address()} for _ in range(40000)]
        body = json.dumps(batch(1, None, *many, source="NAME", last=True))
        for i in range(200):
            until(
                "a batch",
                lambda: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{b.to}/v1/flows", body.replace("NAME", f"big{i}").encode(), 20
                ),
            )
    time.sleep(15)
    for i in range(0 if CONTROL else os.statvfs(a.dir).f_ffree):
        open(f"{a.dir}/other-{i}", "w").close()
    T = window() - 30000
    b.leases(T + 20000, *tenants(T), *[acquire(T, f"10.5.0.{i}", f"s{i}") for i in range(200)])
    for i in range(20):
        b.flows(1, None, *[flow(T + t, f"10.5.0.{i}", f"10.5.0.{t % 200}") for t in range(0, 1200, 3)], source=f"p{i}", complete_before=stamp(T))
    for i in range(20):
        b.flows(0, T + 15000, source=f"p{i}")
    until("", lambda: "create files" in str(b.status()["problems"]), 20 if CONTROL else 80, must=not CONTROL)
    time.sleep(3)
    tell(b)
    r = b.cli("backup", path("b.tar"), check=False)
    say("backup", r.returncode, r.text[-200:])
    e.kill()
    done = until("", lambda: (s := b.status())["nodes"][4]["copies"] == 0 and "copies current" not in str(s["problems"]), 60, must=False)
    tell(b)
    say([sum(edges(n.ask(T, T + 1200, limit=0)).values()) for n in ns[:4]])
    say(run("tail", "-3", a.dir + ".log").text)
    return not done and "e's copies are not rebuilt after 60 s, though three sound nodes have room"


main(test)
