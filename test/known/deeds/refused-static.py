#!/usr/bin/env python3
"""tenures-7: a second static source is started under the first one's name, and is refused. It is then given its own, as its log says.
With CONTROL=1 it has its own from the start."""

from rig import *

start_map()
static("0.0.0.0/0 internet\n10.0.0.2 web\n")
await_owner("10.0.0.2", "web")
write_file("10.2.0.1 db\n", "b")
second = lambda name, folder: start("agent-b", AGENT, "static", "--dir", f"{D}/{folder}", "--to", TO, "--source", name, D + "/b.txt")
b = second("second" if CONTROL else "static", "dir")
time.sleep(3)
t0 = next_window()
calls(9, ("10.0.0.2", "10.2.0.1:80"))
stop(b)
b = second("second", "dir")
time.sleep(3)
if b.poll() is not None:
    print("it exits:", log("agent-b").splitlines()[-1])
    second("second", "empty")
edges, notices = final(t0, t0 + 9)
verdict(edges["web", "internet"] and not notices, f"{edges['web', 'internet']} calls to the refused source's line are final as internet's, with no notice")
