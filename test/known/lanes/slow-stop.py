"""A's container sends masqueraded statsd datagrams, none dropped (CONTROL=1: none). A's probe gets SIGTERM; argument: restart or stay."""

from rig import *


def scene() -> object:
    "calls are missing after a probe's stop"
    a, b = two_machines()
    box = guest(a, "172.17.0", "box")
    web = guest(a, "10.1.0", "web")
    db = guest(b, "10.2.0", "db")
    sh(
        a,
        "iptables -t nat -A POSTROUTING -s 172.17.0.0/16 -o lan0 -j MASQUERADE",
        "iptables -t nat -A PREROUTING -d 192.168.0.1 -p tcp --dport 8080 -j DNAT --to 172.17.0.2:80",
    )
    echo(box)
    echo(db)
    sink(db, 8125)
    pa, pb = watch(a, b)
    if not CONTROL:
        start(*python(box, "for _ in range(400):\n socket(type=SOCK_DGRAM).sendto(b'x',('10.2.0.2',8125)); time.sleep(.5)"))
    connect(db, "192.168.0.1", 8080)
    time.sleep(25)
    began = next_window() + 10
    time.sleep(8)
    pa.terminate()
    t = time.time()
    [start(*python(n, "time.sleep(2)\n" + connecting(*to, 20, 0.1))) for n, to in ((web, ("10.2.0.2", 80)), (db, ("192.168.0.1", 8080)))]
    pa.wait()
    print(f"the stop took {time.time() - t:.1f} s")
    if sys.argv[1] == "restart":
        probe(a)
    edges, _, warnings = final(began, began + 9)
    return edges.get(("web", "db")) != (20, 0) if sys.argv[1] == "restart" else "probe_blind" not in warnings


play(scene)
