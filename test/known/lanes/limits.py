#!/usr/bin/env python3
"""Plays the scene that its argument names: calls at the limits of what a probe can see. CONTROL=1 leaves the scene's trigger out."""

import http.client
from concurrent.futures import ThreadPoolExecutor

from rig import *

CALL = ("app", "server")
# Binds NFQUEUE 0, and lets each packet through after some seconds.
QUEUE = """s=socket(AF_NETLINK,SOCK_RAW,12)
def tell(message,attribute,value):
 b=struct.pack('HH',4+len(value),attribute)+value+bytes(-len(value)%%4); s.send(struct.pack('IHHII4x',20+len(b),message,1,0,0)+b)
tell(0x302,1,b'\\1\\0\\0\\2'); tell(0x302,2,struct.pack('!IB',0,1))
while True: packet=s.recv(999)[24:28]; time.sleep(%f); tell(0x301,2,b'\\0\\0\\0\\1'+packet)"""


def pair():
    "Returns two machines, and a guest of each."
    a, b = two_machines()
    return a, b, guest(a, "10.1.0", "app"), guest(b, "10.2.0", "server")


def seconds_to_count(callee, flows=1):
    began = time.time()
    while sum(e["flows"] for e in get("/v1/edges?callee=" + callee)["edges"]) < flows and time.time() < began + 30:
        time.sleep(0.2)
    print(f"it was not counted for {time.time() - began:.1f} s")
    return time.time() - began


def reset_on_the_way():
    "a firewall between two probes resets the calls of a machine with no probe, and they are on no edge"
    a, firewall = two_machines()
    app, server = neighbour(a, "203.0.113", "app"), neighbour(firewall, "10.2.0", "server")
    if not CONTROL:
        sh(firewall, "iptables -A FORWARD -p tcp --dport 80 -j REJECT --reject-with tcp-reset")
    watch(a, server)
    began = next_window()
    assert connect(app, "10.2.0.2") == 0
    edges, possible, warnings = final(began, time.time(), grace=0)
    assert edges or possible == {CALL: True} and "uncounted_calls" in warnings
    return edges != {CALL: (10, 10)}


def unprobed_masquerade():
    "a call that a machine with no probe masquerades does not count once for that machine, as its own does"
    a, b, app, server = pair()
    echo(server)
    sh(a, "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    watch(*[b, a][: 1 + CONTROL], flags=() if CONTROL else ("--unprobed", "192.168.0.1,10.1.0.2"))
    began = next_window()
    assert connect(app, "10.2.0.2") + connect(a, "10.2.0.2") == 20
    edges = final(began, time.time(), grace=0)[0]
    return edges != ({CALL: (10, 0), ("node-a", "server"): (10, 0)} if CONTROL else {("node-a", "server"): (20, 0)})


def chained_ports(protocol, first=lambda app, server: None):
    "Returns a caller and a server, whose port 80 is published at 192.168.0.3, and that at 192.168.0.2."
    a, b, c = namespace(), namespace(), namespace()
    lan("lan", {a: "192.168.0.1", b: "192.168.0.2", c: "192.168.0.3"})
    owners.extend(["192.168.0.1 node-a", "192.168.0.2 node-b", "192.168.0.3 node-c"])
    app = guest(a, "10.1.0", "app")
    server = guest(c, "10.3.0", "server")
    for machine in a, b:
        sh(machine, "ip route add default via 192.168.0.3", "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    sh(b, f"iptables -t nat -A PREROUTING -p {protocol} --dport 80 -j DNAT --to 192.168.0.3")
    sh(c, "ip route add default via 192.168.0.1", f"iptables -t nat -A PREROUTING -p {protocol} --dport 80 -j DNAT --to 10.3.0.2")
    first(app, server)
    watch(a, b, c)
    return app, server


def two_ports():
    "a call through two machines' published ports does not end at its server, or leaves a doubt"
    app, server = chained_ports("tcp")
    echo(server)
    time.sleep(1)
    began = next_window()
    assert connect(app, "192.168.0.3" if CONTROL else "192.168.0.2") == 10
    return final(began, time.time(), grace=0) != ({CALL: (10, 0)}, {}, [])


def two_ports_of_udp():
    "a datagram through two machines' published ports does not end at its server, or leaves a doubt, if the first masquerades it"
    app, server = chained_ports("udp")
    sink(server, 80)
    began = next_window()
    run(app, f"socket(type=SOCK_DGRAM).sendto(b'x',('192.168.0.{3 if CONTROL else 2}',80))")
    return final(began, time.time(), grace=0) != ({CALL: (1, 0)}, {}, [])


def one_sided_fails_no_flow():
    "an open connection's requests all go unanswered, and no flow fails"
    return not hang()[0].get(CALL, (0, 0))[1]


def two_ports_of_an_open_connection():
    "a connection that is older than the probes, and goes through two machines' published ports, does not end at its server"

    def connect_early(app, server):
        echo(server)
        text = "s=socket()\nwhile s.connect_ex(('192.168.0.2',80)): s=socket(); time.sleep(.2)\nprint(flush=True)\nwhile True: s.send(b'x'); s.recv(9); time.sleep(.5)"
        start(*python(app, text), stdout=sp.PIPE).stdout.readline()

    chained_ports("tcp", connect_early)
    starts = probe_starts()
    if max(starts) - min(starts) > 0.5:  # The first have then missed calls, and say that they are blind for up to 47 s.
        time.sleep(max(0, max(starts) + 50 - time.time()))
    next_window()
    began = next_window()
    edges, possible, warnings = final(began, began + 19, grace=0)
    return list(edges) != [CALL] or bool(possible or warnings)


def one_sided():
    "an open connection's requests all go unanswered, and nothing fails"
    edges, possible, _ = hang()
    return not edges.get(CALL, (0, 0))[1] and not possible.get(CALL)


def hang():
    a, b, app, server = pair()
    echo(server)
    watch(a, b)
    start(*python(app, "s=create_connection(('10.2.0.2',80))\nwhile True: s.send(b'x'); time.sleep(.5)"))
    time.sleep(2)
    began = next_window()
    sh(server, "iptables -A INPUT -j DROP")
    if CONTROL:
        connect(app, "10.2.0.2", count=1)
    return final(began, began + 59, grace=0)  # TCP sends again ever more seldom.


def ports_of_one_class():
    "datagrams between two ports of one class are in no total"
    a, b, app, server = pair()
    sink(server, 7946)
    sink(server, 51820)
    watch(a, b)
    began = next_window()
    run(app, "for port,to in (7946,7946),(40000,51820): s=socket(type=SOCK_DGRAM); s.bind(('',port)); s.sendto(b'x',('10.2.0.2',to))")
    return final(began, time.time(), grace=0)[0] != {CALL: (2, 0)}


def held_datagram():
    "a datagram that a firewall holds for 4 s is failed, though it is answered"
    a, b, app, server = pair()
    resolver(server, 9000)
    start(*python(a, QUEUE % (2 if CONTROL else 4)))
    sh(a, "iptables -A FORWARD -p udp --dport 9000 -j NFQUEUE")
    watch(a, b)
    began = next_window()
    run(app, "s=socket(type=SOCK_DGRAM); s.sendto(b'call',('10.2.0.2',9000)); s.recv(9)", timeout=20)
    flows, failed = final(began, time.time(), grace=0)[0][CALL]
    assert flows == 1
    return failed


def busy_queue():
    "a probe that stops drops the packets in a queue that was bound after its start, and never found empty"
    a, _, app, _ = pair()
    sh(a, "iptables -A FORWARD -p udp -j NFQUEUE")
    if CONTROL:
        start(*python(a, QUEUE % 500))
        time.sleep(2)
    (running,) = watch(a)
    running.send_signal(signal.SIGSTOP)
    if not CONTROL:
        start(*python(a, QUEUE % 500))
        time.sleep(2)
    run(app, "socket(type=SOCK_DGRAM).sendto(b'x',('10.2.0.2',9000))")
    running.send_signal(signal.SIGCONT)

    def waiting():
        with open(f"/proc/{a}/net/netfilter/nfnetlink_queue") as f:
            return int(f.read().split()[2])

    assert waiting() == 1
    running.terminate()
    running.wait(60)
    return waiting() != 1


def loopback_query():
    "DNS queries to a node port on 127.0.0.1 don't have their true outcomes"
    a, b, _, server = pair()
    resolver(server)
    sink(guest(b, "10.3.0", "mute"), 53)
    sh(a, "sysctl -qw net.ipv4.conf.all.route_localnet=1", "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    for port, backend in (30053, "10.2.0.2"), (30054, "10.3.0.2"):
        sh(a, f"iptables -t nat -A OUTPUT -p udp --dport {port} -j DNAT --to {backend}:53")
    watch(a, b)
    began = next_window()
    run(a, f"s=socket(type=SOCK_DGRAM); s.sendto({QUERY},('127.0.0.1',30053)); s.recv(99); socket(type=SOCK_DGRAM).sendto({QUERY},('127.0.0.1',30054))", 20)
    return final(began, time.time(), grace=0)[0] != {("node-a", "server"): (1, 0), ("node-a", "mute"): (1, 1)}


def own_call_to_loopback():
    "a machine's calls that NAT sends to a proxy on its loopback don't count once, at their server"
    a, b, _, server = pair()
    echo(server, 8080)
    sh(a, "iptables -t nat -A OUTPUT -p tcp --dport 80 -j REDIRECT --to-ports 3128")
    start(*python(a, "s=create_server(('127.0.0.1',3128))\nwhile True: s.accept()[0].close(); create_connection(('10.2.0.2',8080)).close()"))
    watch(a, b)
    began = next_window()
    assert connect(a, "10.2.0.2") == 10
    return final(began, time.time(), grace=0)[0] != {("node-a", "server"): (10, 0)}


def killed_callee():
    "a first call to a machine whose probe was killed is on no edge for a minute"
    a, b = two_machines()
    echo(b)
    _, other = watch(a, b)
    if not CONTROL:
        other.kill()
    assert connect(a, "192.168.0.2", count=1) == 1
    return seconds_to_count("node-b") > 20


def describe_machines(numbers):
    connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
    for n in numbers:
        machine = bytes([0, 0, 0, 0, 1, 32, 172, 16, n >> 8, n & 255])
        query = b"\1\6\0m%05d\0\0" % n + time.time_ns().to_bytes(32, "little") + len(machine).to_bytes(4, "little") + machine + bytes(16)
        connection.request("POST", "/v1/probed", query, {"Content-Type": "application/vnd.leasemap.probed"})
        every = json.load(connection.getresponse())["every_seconds"]
    return every


def first_call_in_a_large_fleet():
    "among 20,000 probes, a first call to another machine's own process is on no edge after 7 s"
    a, b = two_machines()
    for port in range(1, 10):
        echo(b, port)
    sp.run([LM, "settings", "set", "close-delay", "90s", *TO], check=True, capture_output=True)
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(describe_machines, [range(i, 50 if CONTROL else 20000, 50) for i in range(50)]))
    watch(a, b)
    print("probes ask each", describe_machines([0]), "s")
    return any(connect(a, "192.168.0.2", port, count=1, gap=0) and seconds_to_count("node-b", port) > 7 for port in range(1, 10))


play(globals()[sys.argv[1].replace("-", "_")])
