#!/usr/bin/env python3
"""Plays the scene that its argument names: files that lack a fact, or come again. CONTROL=1 leaves the scene's trigger out."""

import rig
from rig import *

T, CART, CHECKOUT = hours_ago(3), "10.0.0.7", "10.0.0.9"


def begin(*flags, since=T):
    start(*flags)
    lease_file(since)


def event(second, l4, ends=(CART, CHECKOUT), node="n", **more):
    addresses = dict(source=ends[0], destination=ends[1])
    return json.dumps(dict(flow=dict(time=ts(T + second), verdict="FORWARDED", IP=addresses, l4=l4, node_name=node, is_reply=False, **more)))


def syn(second, port, **more):
    return event(second, dict(TCP=dict(source_port=port, destination_port=80, flags=dict(SYN=True))), **more)


def error_seen_twice():
    "one ICMP error with no observation point fails two calls"
    begin()
    datagrams = [event(1 + n / 100, dict(UDP=dict(source_port=40000 + n, destination_port=8125 + n))) for n in range(2)]
    points = [dict(trace_observation_point=point) if CONTROL else {} for point in ("FROM_ENDPOINT", "TO_ENDPOINT")]
    errors = [event(1.012 + n / 1000, dict(ICMPv4=dict(type=3, code=3)), (CHECKOUT, CART), **points[n]) for n in range(2)]
    write("c.json", *datagrams, *errors)
    cli("import", "--unfiltered", "leases.csv", "c.json")
    answer = final(T, T + 10, "&callee=checkout")
    print(answer["edges"], answer["possible_callers"])
    return (
        sum(e["flows"] for e in answer["edges"]) != 2
        or sum(e["failed"] for e in answer["edges"]) > 1
        or not any(p["failed"] for p in answer["edges"] + answer["possible_callers"])
    )


def one_lost_event():
    "a call whose only event a ring buffer lost is missing with no notice"
    begin()
    lost = json.dumps(dict(lost_events=dict(source="HUBBLE_RING_BUFFER", num_events_lost=1 + CONTROL), node_name="n", time=ts(T + 60)))
    write("c.json", syn(1, 40000), syn(21, 40002), lost)
    imp("--unfiltered", "leases.csv", "c.json")
    return "flows_lost" not in codes(final(T + 10, T + 20))


def replies_with_no_ports():
    "a server is drawn as a caller, since its log lists a few replies and has no source ports"
    begin()
    ends = [pair[::way] for n in range(10) for pair in [((CART, 40000 + n), (CHECKOUT, 80))] for way in (1, -1)]
    write("log.csv", "time,src,dst", *(f"{ts(T + n / 20)},{a}:{sport * CONTROL},{b}:{port}" for n, ((a, sport), (b, port)) in enumerate(ends)))
    return imp("leases.csv", "log.csv").returncode == 0 and ("checkout", "cart") in counts(final(T, T + 10)["edges"])


def one_port() -> bool:
    "a capture is read far more slowly, since its pods and its nodes call from one port"

    def seconds(node_port: int) -> float:
        def ask(n: int, port: int, source: dict[str, object]) -> str:
            return event(1, dict(UDP=dict(source_port=port, destination_port=123)), (f"10.1.{n >> 8}.{n & 255}", f"10.2.0.{n // 30000}"), source=source)

        pods = (ask(n, 40000, dict(namespace="shop", pod_name=f"pod{n}")) for n in range(30000))
        write("c.json", *pods, *(ask(n, node_port, dict(labels=["reserved:host"])) for n in range(30000, 45000)))
        began = time.monotonic()
        run("recompute", "c.json")
        return time.monotonic() - began

    apart, together = seconds(40001), seconds(40000 + CONTROL)
    print(f"{apart:.1f} s from two ports, and {together:.1f} s from one")
    return together > 4 * apart


def second_node():
    "an interrupted import of a capture is refused beside another node's"
    begin()
    write("1.json", *(syn(n / 1000, 33000 + n % 20000, ends=(f"10.9.{n // 20000}.1", CHECKOUT)) for n in range(100000)))
    write("2.json", syn(0.001, 33000, ends=("10.9.0.1", CHECKOUT), node="m"), syn(2, 40000, node="m"))
    importer = spawn("import", "1.json")

    def is_open():
        return any(i["state"] == "open" for i in call("/v1/imports")["imports"])

    while importer.poll() is None and not is_open():
        time.sleep(0.002)
    importer.kill()
    assert is_open()
    return imp("1.json", *["2.json"] * (not CONTROL)).returncode != 0


def start_expired_before_upgrade():
    "a growing log is refused, since its first import had expired under 0.5.0"
    first, rig.BIN = T - 6 * 86400, BIN if CONTROL else os.environ["LEASEMAP_OLD"]
    begin("--retention", "2d", since=first)
    write("log.csv", "time,src,dst")

    def grow(day):
        append("log.csv", *(f"{ts(first + day * 86400 + hour * 3600)},{CART}:{40000 + hour},{CHECKOUT}:80" for hour in range(20)))
        return imp("--more", *["leases.csv"] * (day == 0), "log.csv").returncode

    for day in 0, 1, 4:
        assert grow(day) == 0
    until(lambda: secs(call("/v1/imports")["imports"][0]["first"]) > first)
    down()
    rig.BIN = BIN
    up()
    return grow(5) != 0


def late_row_after_restore():
    "after a restore, all the flows of a file that had a late row are listed as late too"
    begin()
    for name, seconds in ("1.csv", [11]), ("2.csv", [5, 25, 26, 27]):
        write(name, "time,src,dst", *(f"{ts(T + s)},{CART}:40000,{CHECKOUT}:80" for s in seconds))
        imp("leases.csv", name)
        final(T, T + seconds[-1])
    until(lambda: edges(T, T + 30)["late"])
    if not CONTROL:
        cli("backup", "backup")
        down()
        start(name="restored", command=("restore", "backup"))
        up("restored")
    assert imp("leases.csv", "2.csv").returncode == 0
    time.sleep(10)
    return total(edges(T, T + 30)["late"]) != 1


scene = globals()[sys.argv[1].replace("-", "_")]
main(scene, scene.__doc__, "the bug did not show")
