#!/usr/bin/env python3
"""A load balancer with no probe keeps its callers' addresses. It has a role and a route, which is the manual's remedy for its notice.
CONTROL=1 leaves it out of --unprobed."""

from rig import *


def scene():
    "the edge is right, and yet every window has notices that the documented remedy does not end"
    a, b, lb = namespace(), namespace(), namespace()
    lan("lan", {a: "192.168.0.1", b: "192.168.0.2", lb: "192.168.0.9"})
    owners.extend(["192.168.0.1 app", "192.168.0.2 checkout", "192.168.0.9 edge gateway 443=checkout:80"])
    sh(
        lb,
        "sysctl -qw net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.lan0.send_redirects=0",
        "iptables -t nat -A PREROUTING -p tcp --dport 443 -j DNAT --to 192.168.0.2:80",
    )
    sh(b, "ip route add 192.168.0.1 via 192.168.0.9")
    echo(b)
    watch(a, b, flags=() if CONTROL else ("--unprobed", "192.168.0.9"))
    began = next_window()
    assert connect(a, "192.168.0.9", 443, 20, 0.5) == 20
    edges, _, warnings = final(began, time.time(), grace=0)
    assert edges == {("app", "checkout"): (20, 0)}
    return warnings


play(scene)
