"""All three clocks are set back 70 s together. CONTROL=1 spares one. The command's own clock is right."""

import json

from zrig import *


def test():
    ns = cluster(*FAST)
    fleet(ns[0])
    for n in ns:
        n.pause()
    time.sleep(0.2)
    for n in ns[1:] if CONTROL else ns:
        set_clocks(n.process.pid, -70)
    for n in ns:
        n.resume()
    time.sleep(30)
    got = json.loads(ns[0].cli("failing", "--since", "5m", "--json", check=False).stdout)
    say("stale:", got["stale"], "age:", age := round(time.time() - seconds(got["as_of"])), codes(got))
    return not got["stale"] and age > 20 and f"an answer that is {age} s old passes for fresh"


main(test)
