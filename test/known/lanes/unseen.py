#!/usr/bin/env python3
"""Plays the scene that its argument names: calls that the probes can't see as they were. CONTROL=1 leaves the scene's trigger out."""

from rig import *

CALL = ("app", "server")


def send(ns, address, port, count=10, gap=0.2):
    run(ns, f"for s in [socket(type=SOCK_DGRAM) for _ in range({count})]: s.sendto(b'x',('{address}',{port})); time.sleep({gap})")


def balanced():
    a, b, lb = namespace(), namespace(), namespace()
    lan("lan", {a: "192.168.0.1", b: "192.168.0.2", lb: "192.168.0.9"})
    owners.extend(["192.168.0.1 app", "192.168.0.2 server", "192.168.0.9 edge"])
    sh(
        lb,
        "sysctl -qw net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.lan0.send_redirects=0",
        "iptables -t nat -A PREROUTING -p tcp --dport 443 -j DNAT --to 192.168.0.2:80",
    )
    sh(b, "ip route add 192.168.0.1 via 192.168.0.9")
    echo(b)
    return a, b


def is_short_in_silence(began, count):
    edges, possible, warnings = final(began, time.time(), grace=0)
    return edges.get(CALL, (0,))[0] < count and CALL not in possible and not warnings


def pooled(ns, address, port):
    return start(*python(ns, f"time.sleep(1); s=create_connection(('{address}',{port}))\nwhile True: s.send(b'x'); s.recv(9); time.sleep(.5)"))


def unlisted_balancer():
    "calls through a balancer with no probe and no route don't count once, at the address that was dialled"
    a, b = balanced()
    watch(a, b, flags=("--unprobed", "192.168.0.9") if CONTROL else ())
    began = next_window()
    assert connect(a, "192.168.0.9", 443) + connect(a, "192.168.0.2") == 20
    return final(began, time.time(), grace=0)[0] != {("app", "edge"): (10, 0), CALL: (10, 0)}


def balanced_beside_direct():
    "calls through a balancer with no probe and no route are missing from its backend's count, with no notice"
    a, b = balanced()
    watch(a, b, flags=("--unprobed", "192.168.0.9"))
    began = next_window()
    assert connect(a, *(("192.168.0.2", 80) if CONTROL else ("192.168.0.9", 443))) + connect(a, "192.168.0.2") == 20
    return is_short_in_silence(began, 20)


def second_gateway():
    "a gateway does not count the calls that it masquerades, since another router counts for their caller"
    a, b, app = namespace(), namespace(), namespace()
    lan("lan", {a: "192.168.0.1", b: "192.168.0.2", app: "192.168.0.9"})
    owners.append("192.168.0.9 app")
    for n, gateway in enumerate([a, b], 1):
        echo(neighbour(gateway, f"203.0.{n}", f"server{n}"))
        sh(gateway, f"iptables -t nat -A POSTROUTING -o server{n}0 -j MASQUERADE")
        sh(app, f"ip route add 203.0.{n}.0/24 via 192.168.0.{n}")
    flags = ["--unprobed", "192.168.0.9"]
    probe(a, *flags, *([] if CONTROL else ["--counts-for", "192.168.0.9/32"]))
    watch(b, flags=flags)
    began = next_window()
    assert connect(app, "203.0.1.2") + connect(app, "203.0.2.2") == 20
    return final(began, time.time(), grace=0)[0] != {("app", "server1"): (10, 0), ("app", "server2"): (10, 0)}


def router_stops():
    "calls that are left to a router whose probe has just stopped are lost, with no notice"
    a, b = two_machines()
    app = neighbour(a, "10.1.0", "app")
    echo(neighbour(b, "203.0.113", "server"))
    sh(b, "iptables -t nat -A POSTROUTING -o server0 -j MASQUERADE")
    flags = ["--unprobed", "10.1.0.2"]
    router = probe(a, *flags, "--counts-for", "10.1.0.0/24")
    watch(b, flags=flags)
    began = next_window()
    if not CONTROL:
        router.terminate()
    assert connect(app, "203.0.113.2", count=70) == 70
    return is_short_in_silence(began, 70)


def router_of_an_earlier_release():
    "a router with --counts-for and one of an earlier release both count a call, with no notice"
    a, b = two_machines()
    app = neighbour(a, "10.1.0", "app")
    echo(neighbour(b, "10.2.0", "server"))
    flags = ["--unprobed", "10.1.0.2,10.2.0.2"]
    probe(b, *flags, executable=AGENT if CONTROL else os.environ["LEASEMAP_AGENT_OLD"])
    watch(a, flags=[*flags, "--counts-for", "10.1.0.0/24"])
    began = next_window()
    assert connect(app, "10.2.0.2") == 10
    return final(began, time.time(), grace=0)[0] != {CALL: (10, 0)}


def two_routers():
    "a router changes a call's destination, and the next counts it again"
    a, b = two_machines()
    app = neighbour(a, "10.1.0", "app")
    echo(neighbour(b, "10.2.0", "server"))
    sh(a, "iptables -t nat -A PREROUTING -d 10.1.0.1 -j DNAT --to 10.2.0.2")
    watch(a, b, flags=["--unprobed", "10.1.0.2,10.2.0.2", "--counts-for", "10.1.0.0/24"])
    began = next_window()
    assert connect(app, "10.2.0.2" if CONTROL else "10.1.0.1") == 10
    return final(began, time.time(), grace=0)[0] != {CALL: (10, 0)}


def guest_starts_a_probe():
    "a guest's calls count twice until its host hears that it runs a probe"
    a, _ = two_machines()
    app = guest(a, "10.1.0", "app")
    echo(guest(a, "10.2.0", "server"))
    watch(a)
    began = next_window()
    if not CONTROL:
        probe(app)
    assert connect(app, "10.2.0.2", count=60) == 60
    return final(began, time.time(), grace=0)[0] != {CALL: (60, 0)}


def lose_neighbour():
    "Has a guest call another for a minute after that has gone, and go on."
    a, _ = two_machines()
    bridge(a, "10.1.0.1")
    bridge(a, "10.3.0.1", "br1")
    app = bridged(a, "10.3.0.2", "app", "br1") if CONTROL else bridged(a, "10.1.0.2", "app")
    server = bridged(a, "10.1.0.3", "server")
    echo(server)
    watch(a)
    assert connect(app, "10.1.0.3") == 10
    sh(server, "ip link set eth0 down")
    start(*python(app, connecting("10.1.0.3", 80, 999, 0.5)))
    time.sleep(60)


def dead_neighbour_seems_over():
    "the failing row of calls to a dead neighbour on a bridge is not ongoing, though they go on failing"
    lose_neighbour()
    time.sleep(30)
    return not any(row["ongoing"] for row in get("/v1/edges?callee=server")["failing"])


def dead_neighbour():
    "after a minute, failed calls to a dead neighbour on a bridge are neither counted nor a failed possible call with a notice"
    lose_neighbour()
    began = next_window()
    edges, possible, warnings = final(began, began + 19, grace=0)
    return not edges.get(CALL, (0, 0))[1] if CONTROL else bool(edges) or not possible.get(CALL) or "probe_blind" not in warnings


def undirected_beside_calls():
    "datagrams with no direction are neither counted nor listed, since another workload of their service calls the same callee"
    a, b = two_machines()
    app, twin, server = guest(a, "10.1.0", "app"), guest(a, "10.3.0", "app"), guest(b, "10.2.0", "server")
    echo(server)
    sink(server, 2049)
    watch(a, b)
    began = next_window()
    run(app, "for port in range(800,810): s=socket(type=SOCK_DGRAM); s.bind(('',port)); s.sendto(b'x',('10.2.0.2',2049))")
    return is_short_in_silence(began, 10 + (0 if CONTROL else connect(twin, "10.2.0.2")))


def old_untracked_stream():
    "a server that pushes untracked datagrams to a client on port 800 is its counted caller, since the client spoke before the probes began"
    a, _ = two_machines()
    app, server = guest(a, "10.1.0", "app"), guest(a, "10.2.0", "server")
    sh(a, "iptables -t raw -A PREROUTING -p udp -j CT --notrack")
    start(*python(server, "s=socket(type=SOCK_DGRAM); s.bind(('',2049)); a=s.recvfrom(9)\nwhile True: s.sendto(*a); time.sleep(1)"))
    if CONTROL:
        watch(a)
    start(*python(app, "time.sleep(2); s=socket(type=SOCK_DGRAM); s.bind(('',800)); s.sendto(b'x',('10.2.0.2',2049))\nwhile True: s.recv(9)"))
    time.sleep(5)
    if not CONTROL:
        watch(a)
    began = next_window()
    return ("server", "app") in final(began, began + 9, grace=0)[0]


def pushing(app, server, port, gap):
    start(*python(server, f"s=socket(type=SOCK_DGRAM); s.bind(('',{port})); a=s.recvfrom(9)\nwhile True: time.sleep({gap}); s.sendto(*a)"))
    time.sleep(2)
    start(*python(app, f"s=socket(type=SOCK_DGRAM); s.bind(('',800)); s.sendto(b'x',('10.2.0.2',{port}))\nwhile True: s.recv(9)"))
    time.sleep(2)


def stream_read_late():
    "a server that pushes to a client on port 800 is its counted caller, since their entry went while the probe was paused"
    a, _ = two_machines()
    app, server = guest(a, "10.1.0", "app"), guest(a, "10.2.0", "server")
    pushing(app, server, 2049, 1)
    (paused,) = watch(a)
    began = next_window()
    if not CONTROL:
        paused.send_signal(signal.SIGSTOP)
    time.sleep(9)
    sh(server, "ip link set eth0 down")
    run(a, "s=socket(AF_NETLINK,SOCK_RAW,12); s.send(struct.pack('IHHII4x',20,0x102,5,0,0)); s.recv(99)")  # Flushes conntrack.
    paused.send_signal(signal.SIGCONT)
    return ("server", "app") in final(began, began + 9, grace=0)[0]


def dropped_in_a_crowd():
    "a masqueraded caller's dropped datagram leaves its machine no failed possible caller, since that has just sent to 5,000 other sockets"
    a, b = two_machines()
    app = guest(a, "10.1.0", "app")
    neighbour(b, "203.0.113", "server")
    sh(neighbour(b, "198.51.100", "crowd"), "iptables -A INPUT -p udp -j DROP")
    sh(a, "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    sh(b, "iptables -A FORWARD -d 203.0.113.2 -j DROP")
    watch(a, b)
    began = next_window()
    run(app, f"s=socket(type=SOCK_DGRAM)\nfor i in range({50 if CONTROL else 5000}): s.sendto(b'x',('198.51.100.2',10000+i)); time.sleep(.0001)")
    send(app, "203.0.113.2", 8125, count=1)
    edges, possible, _ = final(began, time.time(), grace=0)
    return edges.get(CALL) != (1, 0) or not possible.get(("node-a", "server"))


def server_is_possible_caller():
    "a server whose machine missed a handshake is a possible caller of its client, whose own probe counts the connection"
    a, b = two_machines()
    app = guest(a, "10.1.0", "app")
    echo(guest(b, "10.2.0", "server"))
    if not CONTROL:
        sh(b, "iptables -t raw -A PREROUTING -j CT --notrack")
    pooled(app, "10.2.0.2", 80)
    time.sleep(3)
    sh(b, "iptables -t raw -F")
    watch(a, b)
    began = next_window()
    edges, possible, _ = final(began, began + 19, grace=0)
    assert CALL in edges
    return CALL[::-1] in possible


play(globals()[sys.argv[1].replace("-", "_")])
