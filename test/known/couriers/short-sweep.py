"""couriers-10: a probe with --sweep 1s watches a UDP stream of 40 s. CONTROL=1: --sweep 2s."""

import os
import sys

sys.path.insert(0, os.environ["SRC"] + "/test/known/lanes")
from rig import *


def scene():
    "a busy stream has too few flows, with no notice"
    host, sweep = namespace(), 2 if CONTROL else 1
    a, b = guest(host, "10.1.0", "a"), guest(host, "10.2.0", "b")
    sink(b, 9000)
    watch(host, flags=("--sweep", f"{sweep}s"))
    began = next_window()
    run(a, "s=socket(type=SOCK_DGRAM)\nfor _ in range(3900): s.sendto(b'x',('10.2.0.2',9000)); time.sleep(.01)")
    edges, _, warnings = final(began, began + 39, grace=35)
    return edges["a", "b"][0] < 39 // sweep - 1 and not warnings


play(scene)
