"""clocks.py ahead: two clocks of three are 30 s fast for 6 s, and one is set right. CONTROL=1: only one was ever fast.
clocks.py skewed: a's clock is 3 s fast from its start, and the others lose 70 s. CONTROL=1: a's is exact.
clocks.py restarts: the doubt outlasts restarts."""

from zrig import *


def shift(n, by):
    n.pause()
    time.sleep(0.2)
    set_clocks(n.process.pid, by)
    n.resume()


def look(tag, ns):
    got = [n.get("/v1/edges", since="5m") for n in ns]
    say(tag, [(g["stale"], round(time.time() - seconds(g["as_of"])), codes(g)) for g in got])
    tell(ns[1])
    return [g["stale"] for g in got]


def test():
    ns = a, b, c = [Node(n, i) for i, n in enumerate("abc")]
    for n in ns:
        n.start(*peers(ns), *FAST)
        if n is a and MODE == "skewed" and not CONTROL:
            time.sleep(1)
            shift(a, 3)
    found(ns)
    fleet(b)
    time.sleep(3)
    if MODE == "ahead":
        shift(a, 30), shift(c, 0 if CONTROL else 30)
        time.sleep(6)
        shift(c, 0)
        time.sleep(60)
        return all(look("only a's clock is wrong", ns)) and "one wrong clock makes all answers stale"
    shift(b, -70), shift(c, -70)
    time.sleep(15 if MODE == "restarts" else 75)
    stale = look("two clocks are 70 s behind", ns)
    if MODE == "restarts":
        for some in [a], [b], ns:
            down(some)
            for n in some:
                n.start()
            time.sleep(15)
            stale += look(f"restarted {len(some)}", ns)
            if some == [b]:
                stale = stale[:-3]
        return (not all(stale[:6]) or any(stale[6:])) and "see above"
    return not any(stale) and "old answers pass for fresh, though a ran throughout"


main(test)
