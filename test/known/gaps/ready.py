#!/usr/bin/env python3
"A restarted Go program and its readiness. The argument names the story, and CONTROL=1 leaves its trigger out."

import sys

from program import *


def main():
    story, c = sys.argv[1], Cluster().up()
    held = [DB, acquire(IP, "web"), acquire("10.0.0.2", "cache")]
    p = Program()
    p.step(held + [word("unready", "db", 50)], held, 100)
    if story == "second" and not CONTROL:
        p.do("send", [acquire("10.0.0.3", "x", 250)], 100)
    p.kill()
    p, news = Program(), [word("ready", "cache", 150)] * (not CONTROL)
    if story == "first-send":
        assert p.step(news, held, 200)
    elif story == "zero-time":  # The listing goes on until a Send states a time.
        assert p.step([], held, None)
        p.step(news, held, 200)
    elif story == "twice":
        p.do("send", news, 200)
        p.kill()
        p = Program()
        assert p.step([], held, 210)
    else:
        assert p.step([], held, 200)
    for t in (300, 350, 400):
        time.sleep(1)
        p.step([], held, t)
    caller(c)
    got = codes(view(c, "edges", 350, 360, callee="db"))
    print(got)
    return "no_ready_workloads" not in got and "db's unready is gone, though no List had any readiness"


run(main)
