#!/usr/bin/env python3
"""The README's known issues on imports that lose calls or count them wrongly. The argument names one of the functions below.
Each says what CONTROL=1 changes. A refusal passes, where that would be an honest fix."""

from rig import *

T = hours_ago(2)


def outcome(want, seconds=70):
    a = final(T, T + seconds)
    print("cart made %d calls; final:" % want, counts(a["edges"]), "warnings:", codes(a))
    return total(a["edges"]) != want


def calls(name, times):
    write(name, "time,src,dst", *("%s,10.0.0.7:%d,10.0.0.9:80" % (ts(T + t), 40000 + int(t)) for t in times))


def rounded():
    "Two exports of the same calls, one with whole seconds. CONTROL=1: both have milliseconds."
    calls("a.csv", [s + 0.25 for s in range(65)])
    calls("b.csv", [s + 0.25 * CONTROL for s in range(30, 65)])
    return imp("leases.csv", "a.csv", "b.csv").returncode == 0 and outcome(65)


def two_feeds():
    "One observer's calls under two feed names. CONTROL=1: under one."
    calls("a.csv", range(64))
    calls("b.csv", range(60, 65))
    assert imp("--more", "--feed", "fw", "leases.csv", "a.csv").returncode == 0
    refused = imp("--feed", "fw" if CONTROL else "firewall", "b.csv").returncode
    imp("--feed", "fw", "a.csv")
    return outcome(64 if refused else 65)


def equal_start():
    "A worker's log begins by chance with all the rows of another's import. CONTROL=1: it begins with another row."

    def log(name, *ports):
        write(name, "time,src_ip,dst_ip,dst_port", *("%s,10.0.0.7,10.0.0.9,%d" % (ts(T + 1), p) for p in ports))

    log("a.csv", 80, 80)
    log("b.csv", *((81, 80, 80) if CONTROL else (80, 80, 81)))
    assert imp("--more", "--distinct", "leases.csv", "a.csv").returncode == 0
    return imp("--distinct", "a.csv", "b.csv").returncode == 0 and outcome(5, 10)


def event(t, src, sport, dst, dport, flags, reply=False, node="n1", **more):
    tcp = {"source_port": sport, "destination_port": dport, "flags": {f: True for f in flags.split()}}
    flow = {
        "time": ts(T + t),
        "verdict": "FORWARDED",
        "IP": {"source": src, "destination": dst},
        "l4": {"TCP": tcp},
        "Type": "L3_L4",
        "node_name": node,
        "is_reply": reply,
        **more,
    }
    return json.dumps({"flow": flow, "node_name": node, "time": flow["time"]})


def connection(t, src, port, node="n1"):
    return [
        event(t, src, port, "10.0.0.9", 80, "SYN", node=node),
        event(t + 0.001, "10.0.0.9", 80, src, port, "SYN ACK", True, node),
        event(t + 0.002, src, port, "10.0.0.9", 80, "ACK", node=node),
    ]


def handshake():
    "excerpts-9: an unanswered SYN is repeated after a rotation, and each capture has its own command. CONTROL=1: one command has both."

    def syn(t):
        return event(t, "10.0.0.7", 40000, "10.0.0.9", 80, "SYN")

    write("a.json", *connection(5, "10.0.0.8", 41000), syn(58.5), syn(59.5))
    write("b.json", syn(61.5), *connection(68, "10.0.0.8", 41001))
    if not CONTROL:
        assert imp("--more", "leases.csv", "a.json").returncode == 0
    if imp(*["leases.csv", "a.json"] * CONTROL, "b.json").returncode:
        return False
    a = final(T, T + 70)
    got = [(e["flows"], e["failed"]) for e in a["edges"] if e["caller"] == "cart"]
    print("cart made one call, which failed; final flows and failed:", got, "warnings:", codes(a))
    return got != [(1, 1)]


def missing_node():
    "A feed's second capture lacks a node that its first had, and so billing's calls. CONTROL=1: it has that node."

    def capture(name, times, both):
        write(name, *(e for t in times for e in connection(t, "10.0.0.7", 40000 + t) + connection(t, "10.0.0.8", 50000 + t, "n2") * both))

    capture("a.json", range(1, 60, 5), True)
    capture("b.json", range(61, 120, 5), CONTROL)
    assert imp("--more", "leases.csv", "a.json").returncode == 0
    if imp("b.json").returncode:
        return False
    a = final(T + 60, T + 120, "&caller=billing")
    print("billing made 12 calls; final:", counts(a["edges"]), "warnings:", codes(a))
    return not a["edges"] and not a["warnings"]


def test():
    lease_file(T)
    start()
    return globals()[sys.argv[1].replace("-", "_")]()


main(test, "the final counts are wrong, with no notice", "the counts are right, or the files are refused")
