"""porters-6: a valid name of over 500 bytes has no name in other regions, and nothing says so."""

from rig import *


def test():
    east, west = regions("--close-delay", "10s")
    name = "d" * (500 if CONTROL else 501)
    try:
        Live(west, [acquire("10.128.0.1", name)])
    except RuntimeError as e:
        if ": 400 " in str(e):
            return False, "the name is refused"
        raise
    calls = Live(east, [acquire("10.0.0.1", "web")])
    time.sleep(12)
    start = time.time() // 10 * 10
    calls.calls = [("10.0.0.1", "10.128.0.1:80", 3, False)]
    ask = lambda **q: west.ask("edges", **{"from": iso(start), "to": iso(start + 20)}, **q)
    until("finality", lambda: unix(ask()["final_before"]) >= start + 20, 90)
    a, edges = ask(callee=name), [(e["caller"], e["callee"][:20], e["flows"]) for e in ask()["edges"]]
    warnings = [w["code"] for w in a["warnings"]]
    return not a[
        "edges"
    ] and not warnings, f"a name of {len(name)} bytes has {len(a['edges'])} callers, with the warnings {warnings}; the final edges are {edges}"


main(test)
