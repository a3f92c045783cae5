#!/usr/bin/env python3
"""A machine fails its calls under version 16, and is then upgraded in place. CONTROL=1 edits the line only once the failures have settled."""

from rig import *

start_map()
lines = "10.0.0.2 web\n10.0.0.5 db version=%s zone=%s\n"
static(lines % ("16", "a"))
await_owner("10.0.0.5", "db")


def trailing():  # As the Kubernetes source does, but by 40 s and not 95.
    for _ in range(600):
        api("leases", {"source": "k8s", "scope": ["10.244.0.0/16"], "events": [], "complete_before": iso(time.time() - 40)})
        time.sleep(0.5)


threading.Thread(target=trailing, daemon=True).start()
time.sleep(1)
next_window()
t0 = next_window()
calls(9, ("10.0.0.2", "10.0.0.5:5432"), failed=True)
time.sleep(60 if CONTROL else 15)
write_file(lines % ("17", "b"))
final(t0, t0 + 9)
shares = api(f"explain?caller=web&callee=db&by=version&from={iso(t0)}&to={iso(t0 + 9)}")["breakdown"]["callees"]
print(leasemap("explain", "web", "db", "--by", "version", "--from", second(t0), "--to", second(t0 + 10), "--to", TO, check=False) if False else shares)
verdict(
    "17" in json.dumps([{k: v for k, v in s.items() if k not in ("last_seen", "flows", "failed")} for s in shares]),
    "calls that failed 15 s before the line said version=17 are final as version 17's",
)
