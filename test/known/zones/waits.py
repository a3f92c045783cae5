"""waits.py news: on full disks, a source returns with over 40 MiB of events before its progress. CONTROL=1 has 20.
waits.py backup: control's leader is paused for 3 s during a backup's download. CONTROL=1 pauses nobody.
waits.py archive: one batch has old flows of all addresses, and the archive has millions of their leases. CONTROL=1 has two addresses."""

from zrig import *


def address(i):
    return f"10.9.{i // 250}.{i % 250 + 1}"


def acquires(t, count, length):
    at = stamp(t)
    return [{"kind": "acquire", "time": at, "address": address(i), "workload": os.urandom(length // 2).hex(), "service": "s"} for i in range(count)]


def news():
    ns, first = [Node(n, i) for i, n in enumerate("abc")], window() - 3600
    for n in ns:
        disk(n)
        n.start(*peers(ns), *FAST)
    found(ns)
    a = ns[0]
    a.leases(first)
    for n in ns:
        fill(n, 120)
    until("full disks", lambda: a.http("/v1/flows", batch(0, first))[0] == 429)
    for i in range(20 if CONTROL else 50):
        code, answer = a.post("/v1/leases", {"source": "sched", "events": acquires(first + 1 + i, 5000, 200)}, limit=30)
        if code != 200:
            return f"request {i} still gets {code} after 30 s: {answer}"
    a.leases(first + 600)
    return not until("", lambda: seconds(a.status()["settled_before"]) > first, 30, must=False) and "nothing settles"


def backup():
    ns = cluster(*FAST)
    fleet(ns[0])
    for _ in range(40):
        ns[0].leases(None, *acquires(time.time() + 5, 5000, 200))
    name = next(g["leader"] for g in ns[0].status()["groups"] if g["name"] == "control")
    leader, asked, _ = sorted(ns, key=lambda n: n.name != name)
    with socket.create_connection(("127.0.0.1", asked.port), 60) as s:
        s.sendall(b"GET /v1/backup HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
        if b" 200 " not in s.recv(100):
            raise HarnessError("the backup did not begin")
        if not CONTROL:
            leader.pause()
        threading.Timer(3, leader.resume).start()
        time.sleep(2.5)
        data = b"".join(iter(lambda: s.recv(1 << 20), b""))
    trailer = data.rpartition(b"\r\n0\r\n")[2].strip()
    return trailer and f"it broke off after {len(data)} bytes: {trailer[:200].decode()}"


def archive():
    a, first, count = cluster(*FAST)[0], window() - 36000, 50000
    for i in range(80):
        a.leases(first + 300 * i + 1, *acquires(first + 300 * i, count, 16))
        a.flows(0, first + 300 * i, source="steady")
    fleet(a)
    a.final(window() - 10, window())
    time.sleep(10)
    a.post("/v1/flows", batch(1, None, *[flow(first + 5, address(i), address(i + 1)) for i in range(0, 2 if CONTROL else count, 2)], last=True))
    ages = [(time.sleep(0.2), time.time() - seconds(a.get("/v1/edges", callee="cart")["as_of"]))[1] for _ in range(75)]
    say(f"answers were up to {max(ages):.1f} s old")
    return max(ages) > 5 and "one old batch made answers stale"


main({"news": news, "backup": backup, "archive": archive}[MODE])
