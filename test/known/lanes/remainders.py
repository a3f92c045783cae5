#!/usr/bin/env python3
"""Plays the scene that its argument names: what the fixes of the probe have left. CONTROL=1 leaves its trigger out."""

from rig import *

CALL = ("app", "server")


def send(ns, address, port, count=10, gap=0.05):
    run(ns, f"for s in [socket(type=SOCK_DGRAM) for _ in range({count})]: s.sendto(b'x',('{address}',{port})); time.sleep({gap})")


def looks_good(began):
    edges, possible, warnings = final(began, began + 9, "&callee=server", grace=0)
    return edges.get(CALL) == (10, 0) and not possible and not warnings


def dropping():
    a, b = two_machines()
    app = guest(a, "10.1.0", "app")
    guest(b, "10.2.0", "server")
    sh(a, "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    sh(b, "iptables -A FORWARD -p udp -j DROP")
    return a, b, app


def dropper_restarts():
    "masqueraded datagrams that another machine drops look good, with no notice, if that one's probe restarts in the next window"
    a, b, app = dropping()
    _, p = watch(a, b)
    windows = []
    for i in range(4):
        windows.append(next_window())
        time.sleep(5 + i)
        send(app, "10.2.0.2", 8125)
        time.sleep(windows[-1] + 10.5 - time.time())
        if not CONTROL:
            p.terminate(), p.wait()
            p = probe(b)
        time.sleep(12)
    return any([looks_good(w) for w in windows])


def masqueraded_twice():
    "datagrams through a node port, which the backend's machine drops, look good if their own machine masquerades too"
    a, b, c = namespace(), namespace(), namespace()
    lan("lan", {a: "192.168.0.1", b: "192.168.0.2", c: "192.168.0.3"})
    owners.extend(["192.168.0.1 node-a", "192.168.0.2 node-b", "192.168.0.3 node-c"])
    app = guest(a, "10.1.0", "app")
    guest(c, "10.2.0", "server")
    if not CONTROL:
        sh(a, "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    sh(
        b,
        "ip route add 10.2.0.0/24 via 192.168.0.3",
        "ip route add 10.1.0.0/24 via 192.168.0.1",
        "iptables -t nat -A PREROUTING -p udp --dport 30125 -j DNAT --to 10.2.0.2:8125",
        "iptables -t nat -A POSTROUTING -j MASQUERADE",
    )
    sh(c, "iptables -A FORWARD -p udp -j DROP")
    watch(a, b, c)
    began = next_window()
    send(app, "192.168.0.2", 30125, gap=0.5)
    return looks_good(began)


def caller_cut_off():
    "masqueraded datagrams look good, with no notice, if their probe is cut off for 2 minutes, and the other machine also drops 30 pairs of someone else's"
    a, b, app = dropping()
    other = neighbour(b, "192.168.7", "other")
    guest(b, "10.3.0", "elsewhere")
    probe(a, group=4242)
    watch(b, other)
    if not CONTROL:
        start(*python(other, "s=socket(type=SOCK_DGRAM)\nfor i in range(9000): s.sendto(b'x',('10.3.0.2',9000+i%30)); time.sleep(.05)"))
    began = next_window()
    sh(None, "iptables -A OUTPUT -m owner --gid-owner 4242 -j REJECT")  # The rig has a namespace of its own.
    send(app, "10.2.0.2", 8125, gap=0.5)
    time.sleep(115)
    sh(None, "iptables -F OUTPUT")
    return looks_good(began)


def joined_high_port():
    "a probe names its own pod's server as that pod's caller, and the server has no caller"
    a, b = two_machines()
    app, server = guest(a, "10.1.0", "app"), guest(b, "10.2.0", "server")
    echo(server, 50051)
    sh(app, "sysctl -qw net.ipv4.ip_local_port_range='10240 30000'")
    for ns in a, b:
        sh(ns, "iptables -t raw -A PREROUTING -j CT --notrack")
    start(*python(app, "time.sleep(2); s=create_connection(('10.2.0.2',50051))\nfor _ in range(999): s.send(b'x'); s.recv(9); time.sleep(.5)"))
    time.sleep(4)
    for ns in a, b:
        sh(ns, "iptables -t raw -F")
    watch(*([a, b] if CONTROL else [a]))
    began = next_window()
    return CALL not in final(began, began + 19, grace=0)[1]


def name_undone():
    "taking --cluster away again puts flows_lost on the final, exact windows that had it"
    a, _ = two_machines()
    app = guest(a, "10.1.0", "app")
    echo(guest(a, "10.2.0", "server"))
    os.environ["LEASEMAP_NODE_ADDRESS"] = "192.168.0.1"
    (p,) = watch(a)
    p.terminate(), p.wait()
    p = probe(a, "--cluster", "east")
    time.sleep(20)
    began = next_window()
    assert connect(app, "10.2.0.2") == 10
    assert final(began, began + 9, grace=0) == ({CALL: (10, 0)}, {}, [])
    p.terminate(), p.wait()
    probe(a, *(("--cluster", "east") if CONTROL else ()))
    time.sleep(15)
    return final(began, began + 9, grace=0)[2]


play(globals()[sys.argv[1].replace("-", "_")])
