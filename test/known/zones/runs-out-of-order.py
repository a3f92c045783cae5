"""Each source has three runs, one after another, of which the last says `last`. All their requests arrive, in any order.
CONTROL=1 keeps them in order."""

import random

from crig import *


def test():
    a, T, orders = cluster(*FAST)[0], window() - 200, {}
    a.leases(T, *tenants(T - 600))
    for seed in range(200):
        r, requests = random.Random(seed), []
        for n in range(3):
            t, last = T + 60 * n, n == 2 or r.random() < 0.5
            fields = {"source": f"p{seed}", "run": f"r{n}", "watching_since": stamp(t)}
            requests += [batch(seq, t + 10 * seq, flow(t + 10 * seq - 1, CART), **fields) for seq in (1, 2)]
            requests.append(batch(0, t + 30, last=last, **fields))
        if not CONTROL:
            r.shuffle(requests)
        orders[f"p{seed}"] = " ".join(f"{q['run']}:{q.get('seq', 'last' if q.get('last') else 'beat')}" for q in requests)
        for q in requests:
            a.send("/v1/flows", q)
    time.sleep(3)
    awaited = [name for name, s in a.sources(kind="flows", limit=0).items() if s["state"] != "ended"]
    for name in awaited[:8]:
        say(name, orders[name])
    return awaited and f"{len(awaited)} of 200 sources have said `last` and owe nothing, and have not ended"


main(test)
