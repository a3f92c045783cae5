#!/usr/bin/env python3
"""k-10: a static pod's mirror is deleted, and made again after longer than --delay. With CONTROL=1 that is at once."""

from rig import *

POD = "10.244.1.9"

k = begin()
k.node("n1", "192.168.0.1", "10.244.1.0/24")
began = k.run("cart-0", "cart", POD, ago=600)
k.agent(delay="10s")
await_owner(POD, "default/cart")
t0 = next_window()
calls(9, (POD, POD + ":80"))
time.sleep(5)
k("DELETE", "pods/cart-0?gracePeriodSeconds=0")
time.sleep(0 if CONTROL else 30)
k.create("cart-0", "cart")
k.status("cart-0", POD, container(running(began)))
time.sleep(20)
verdict("lease_too_late" in str(notices_of(answer(t0, t0 + 9))), "no owner changed, and a window from before the deletion has lease_too_late")
