"""porters-9: scopes are in no bound on memory. Sources that each state 50,000 prefixes kill nodes, and get no 429.

With CONTROL=1, each states 500. Each node has 1 GiB. Needs a cgroup with the memory controller.
"""

from rig import *


def test():
    c = Cluster("c", PORT, memory=1 << 30).init()
    refusal = None
    for i in range(250):
        scope = [f"fd00:{i:x}::{j >> 15:x}:{j * 2 & 65535:x}/128" for j in range(500 if CONTROL else 50_000)]
        try:
            status, text, _ = c.raw("POST", "/v1/leases", dict(source=f"s{i}", events=[], complete_before=iso(time.time()), scope=scope), role="leases")
        except (OSError, http.client.HTTPException):
            break
        if status != 200:
            refusal = f"{status} {text.decode().strip()[:150]}"
        if refusal or c.dead():
            break
    time.sleep(15)
    return c.dead(), f"after {i + 1} sources, {len(c.dead())} of 3 nodes are dead, and the rest use {c.memory('VmRSS')} MiB; the refusal was {refusal}"


main(test)
