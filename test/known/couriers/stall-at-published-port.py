"""couriers-11: web has an open connection to cart, by a published port of cart's machine. Both machines have probes. cart stops answering.
CONTROL=1: web dials cart's own address."""

import os
import sys

sys.path.insert(0, os.environ["SRC"] + "/test/known/lanes")
from rig import *


def scene():
    "the unanswered connection is charged to cart's machine, and cart's answer has no failure or warning"
    a, b = two_machines()
    web, cart = guest(a, "10.1.0", "web"), guest(b, "10.2.0", "cart")
    sh(b, "iptables -t nat -A PREROUTING -d 192.168.0.2 -p tcp --dport 30080 -j DNAT --to 10.2.0.2:80")
    echo(cart), watch(a, b)
    to = ("10.2.0.2", 80) if CONTROL else ("192.168.0.2", 30080)
    began = next_window()
    start(*python(web, f"c=create_connection({to})\nwhile True: c.send(b'x'); c.recv(9); time.sleep(.5)"))
    cut = next_window()
    sh(cart, "iptables -A INPUT -j DROP")
    assert ("web", "cart") in final(began, cut - 1, grace=35)[0], "the connection had no edge"
    _, at_cart, _ = final(cut + 10, cut + 39, "&callee=cart", grace=35)
    _, at_node, _ = final(cut + 10, cut + 39, "&callee=node-b", grace=35)
    return not at_cart.get(("web", "cart")) or at_node


play(scene)
