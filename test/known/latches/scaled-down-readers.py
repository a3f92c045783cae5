"""Four ingress machines run a log reader with the chart's arguments. The pool shrinks: the proxies and readers of GONE (default 3) get SIGTERM for good.
CONTROL=1 adds --last, which the chart does not give. WAIT is how long to watch (default 100 s)."""

import os
import signal
import time

from logrig import *

GONE, WAIT = int(os.environ.get("GONE", 3)), int(os.environ.get("WAIT", 100))


def play(w):
    w.start()
    w.backend()
    readers, proxies = [], []
    for i in range(4):
        log = f"{w.logs}/{i}.log"
        proxies.append(w.nginx(log=log, name=f"n{i}", at=(GATEWAY, FRONT + i)))
        readers.append(w.agent("nginx", "--address", GATEWAY, *["--last"] * CONTROL, log, folder=f"{w.folder}/r{i}"))
    for i in range(4):
        w.call(20, 2, at=(GATEWAY, FRONT + i))
    for i in range(GONE):
        w.end(proxies[i], signal.SIGTERM)
        w.end(readers[i], signal.SIGTERM)
    stopped = time.time()
    w.call(WAIT, WAIT, at=(GATEWAY, FRONT + 3))
    a = w.ask("edges", time.time() - 120, time.time(), callee="cart")
    w.show("status")
    w.show("sources")
    w.show("callers", "cart")
    lag = time.time() - unix(a["final_before"])
    w.saw = f"{WAIT} s after the stop, finality is {lag:.0f} s behind; warnings {[x['code'] for x in a.get('warnings') or []]}"
    return w.saw if unix(a["final_before"]) < stopped or labels(a) else None


main(play)
