#!/usr/bin/env python3
"""Plays the scene that its argument names: what the fixes of the probe have left. CONTROL=1 leaves its trigger out."""

from rig import *

BACKWARDS = ("server", "app")


def subscribe(app: int, server: int, pushes: str) -> None:
    "Has a client on port 800 send one datagram to port 45000, whose server then runs some code."
    start(*python(server, f"s=socket(type=SOCK_DGRAM); s.bind(('',45000)); a=s.recvfrom(9)\n{pushes}"))
    time.sleep(2)
    start(*python(app, "s=socket(type=SOCK_DGRAM); s.bind(('',800)); s.sendto(b'x',('10.2.0.2',45000))\nwhile True: s.recv(9)"))


def push_makes_entry() -> bool:
    "a server on a higher class of port is the counted caller of its client, since its push came after their conntrack entry had expired"
    a, _ = two_machines()
    app, server = guest(a, "10.1.0", "app"), guest(a, "10.2.0", "server")
    watch(a)
    began = next_window()
    subscribe(app, server, f"time.sleep({15 if CONTROL else 35}); s.sendto(*a)")
    edges, possible, _ = final(began, began + 45, grace=0)
    assert BACKWARDS[::-1] in possible
    return BACKWARDS in edges


def lone_untracked_push() -> bool:
    "a server is the counted caller of its client, since a paused probe read its only untracked push over 30 s late"
    a, _ = two_machines()
    app, server = guest(a, "10.1.0", "app"), guest(a, "10.2.0", "server")
    sh(a, "iptables -t raw -A PREROUTING -p udp -j CT --notrack")
    subscribe(app, server, "time.sleep(25); s.sendto(*a)")
    time.sleep(2)
    (paused,) = watch(a)
    began = time.time()
    if not CONTROL:
        paused.send_signal(signal.SIGSTOP)
    time.sleep(50)
    paused.send_signal(signal.SIGCONT)
    return BACKWARDS in final(began, began + 26, grace=0)[0]


def reply_in_another_zone() -> bool:
    "a machine with no tunnel gives a tunnel's notice, since a reply in another conntrack zone went to port 4789"
    a, _ = two_machines()
    app = guest(a, "10.1.0", "app")
    start(*python(guest(a, "10.2.0", "server"), "s=socket(type=SOCK_DGRAM); s.bind(('',9000)); s.sendto(*s.recvfrom(99))"))
    echo(guest(a, "10.3.0", "other"))
    sh(a, "iptables -t nat -A POSTROUTING -p udp -j MASQUERADE --to-ports 4789")
    if not CONTROL:
        sh(a, "iptables -t raw -A PREROUTING -p udp -j CT --zone 5")
    watch(a)
    began = next_window()
    assert connect(app, "10.3.0.2") == 10
    run(app, "s=socket(type=SOCK_DGRAM); s.sendto(b'\\x08'+bytes(29),('10.2.0.2',9000)); s.recv(99)")
    final(began, began + 9, grace=0)
    return any("tunnel" in w["message"] for w in final.answer.get("warnings") or [])


def server_seeks_client() -> bool:
    "a server that closes an idle connection is a failed possible caller of its departed client"
    a, _ = two_machines()
    bridge(a, "10.1.0.1")
    server, app = bridged(a, "10.1.0.2", "server"), bridged(a, "10.1.0.3", "app")
    closes = (time.time() + 65) // 10 * 10
    start(*python(server, f"s=create_server(('',5432)); c=s.accept()[0]; time.sleep({closes}-time.time()); c.close(); time.sleep(99)"))
    if CONTROL:
        watch(a)
    start(*python(app, "time.sleep(1); c=create_connection(('10.1.0.2',5432)); time.sleep(200)"))
    time.sleep(3)
    if not CONTROL:
        watch(a)
    sh(a, f"ip link del v{app}")
    return BACKWARDS in final(closes, closes + 19, grace=0)[1]


play(globals()[sys.argv[1].replace("-", "_")])
