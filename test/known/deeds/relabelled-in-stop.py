#!/usr/bin/env python3
"""tenures-6: while the source is stopped, a pod starts as version 1 and is relabelled 2. With CONTROL=1 the source runs on."""

from rig import *

k = begin()
k.node("n1", "10.0.0.1", "10.244.0.0/24")
k.run("web", "web", "10.244.0.2")
a = k.agent(delay="5s")
await_owner("10.244.0.2", "default/web")
time.sleep(7)
CONTROL or stop(a)
t = k.run("db", "db", "10.244.0.3", labels={"version": "1"})
time.sleep(10)
k("PATCH", "pods/db", {"metadata": {"labels": {"version": "2"}}})
time.sleep(2)
CONTROL or k.agent(delay="5s")
who = until("settling", lambda: (w := api(f"whois?address=10.244.0.3&at={iso(t + 5)}"))["settled"] and w)
print(who)
verdict(who.get("version") == "2", "the pod has version 2 five seconds before it was given that")
