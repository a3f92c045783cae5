#!/usr/bin/env python3
"""Plays the scene that its argument names: files or requests that are taken for others. CONTROL=1 leaves the scene's trigger out."""

from rig import *

T, CALL = hours_ago(3), ("cart", "checkout")


def row(second, port=0):
    return f"{ts(T + second)},10.0.0.7:{port},10.0.0.9:80"


def begin():
    start()
    lease_file(T)


def truncated():
    "a log that is truncated within its only second, and begins again with the same rows, loses them"
    begin()
    write("log.csv", "time,src,dst", row(5), row(5))
    cli("import", "--more", "--distinct", "leases.csv", "log.csv")
    write("log.csv", "time,src,dst", *[row(5 + CONTROL)] * 2, row(7))
    if not CONTROL and any(imp(*word, "log.csv").returncode == 0 for word in ([], ["--distinct"])):
        return True
    cli("import", "--distinct", "--feed", "successor", "log.csv")
    cli("import", "leases.csv")
    return counts(final(T, T + 10)["edges"]) != {CALL: 5}


def two_feeds():
    "a short excerpt from the middle of a log counts again under another feed's name"
    begin()
    rows = [row(i / 10, 40000 + i) for i in range(300)]
    write("log.csv", "time,src,dst", *rows)
    cli("import", "--more", "--feed", "a", "leases.csv", "log.csv")
    write("cut.csv", "time,src,dst", *rows[100 : 300 if CONTROL else 110])
    imp("--feed", "b", "cut.csv")
    cli("import", "--feed", "a", "log.csv")
    answer = final(T, T + 30)
    return total(answer["edges"]) + total(answer["late"]) != len(rows)


def packet(second, flag, reply=False):
    ends = [("10.0.0.7", 40000), ("10.0.0.9", 80)][:: -1 if reply else 1]
    ports = dict(source_port=ends[0][1], destination_port=ends[1][1], flags=dict.fromkeys(flag.split(), True))
    addresses = dict(source=ends[0][0], destination=ends[1][0], ipVersion="IPv4")
    return json.dumps(dict(flow=dict(time=ts(T + second), verdict="FORWARDED", IP=addresses, l4=dict(TCP=ports), Type="L3_L4", node_name="n", is_reply=reply)))


def refused_later():
    "a call that one capture had imported as good stays so, though the next shows its refusal"
    begin()
    write("1.json", packet(9.9, "SYN"))
    write("2.json", packet(10.1, "RST ACK", reply=True))
    if not CONTROL:
        cli("import", "--more", "--unfiltered", "leases.csv", "1.json")
    cli("import", "--unfiltered", "--skip-covered", "leases.csv", "1.json", "2.json")
    return [(e["flows"], e.get("failed")) for e in final(T, T + 10)["edges"]] != [(1, 1)]


def removed_route():
    "a lease file is refused once a route that it had removed is older than all history"
    start("--retention", "2d")
    old = T - (1 if CONTROL else 5) * 86400
    write("routes.csv", "kind,time,service,port,backend", f"route,{ts(old)},gateway,443,checkout", f"route,{ts(old + 60)},gateway,443,")
    lease_file(old)
    write("log.csv", "time,src,dst", row(5))
    cli("import", "leases.csv", "routes.csv", "log.csv")
    final(T, T + 10)
    time.sleep(20)  # Until the old history is deleted.
    return imp("routes.csv").returncode != 0


def earlier_run():
    "the last request of a run that lies wholly before a dead run's time leaves their source awaited"
    start()
    call("/v1/flows", dict(source="probe", run="dead", watching_since=ts(T + 100), complete_before=ts(T + 110)))
    since = T + (200 if CONTROL else 0)
    call("/v1/flows", dict(source="probe", run="next", watching_since=ts(since), complete_before=ts(since + 10), last=True))
    time.sleep(3)
    return call("/v1/sources?kind=flows")["sources"][0]["state"] != "ended"


def gone_without_last():
    "a sender that went without saying so marks every later window"
    start("--silence", "5s", "--mass-silence", "5s", "--close-delay", "2s")
    began = time.time()
    call("/v1/flows", dict(source="job", run="r", watching_since=ts(began - 1), complete_before=ts(began), last=CONTROL))
    later = (began + 30) // 10 * 10

    def answer():
        call("/v1/leases", dict(source="scheduler", complete_before=ts(time.time())))
        call("/v1/flows", dict(source="probe", run="r", watching_since=ts(began - 1), complete_before=ts(time.time())))
        return time.time() > later + 10 and (a := edges(later, later + 10))["windows"][0]["state"] == "final" and a

    return "sources_silent" in codes(until(answer, 110))


def later_observer():
    "a call is the next tenant's if the later of two observers' rows comes first"
    begin()
    append("leases.csv", f"acquire,{ts(T + 6)},10.0.0.7,search-1,search")
    write("log.csv", "exporter,time,src,dst", *["fw2," + row(7, 40000), "fw1," + row(5, 40000)][:: -1 if CONTROL else 1])
    cli("import", "leases.csv", "log.csv")
    return counts(final(T, T + 10)["edges"]) != {CALL: 1}


def earlier_row_appended():
    "a call stays the next tenant's if the earlier of two observers' rows comes after its import"
    begin()
    append("leases.csv", f"acquire,{ts(T + 6)},10.0.0.7,search-1,search")
    write("log.csv", "exporter,time,src,dst", "fw2," + row(7, 40000))
    if not CONTROL:
        cli("import", "--more", "leases.csv", "log.csv")
    append("log.csv", "fw1," + row(5, 40000))
    cli("import", "leases.csv", "log.csv")
    return counts(final(T, T + 10)["edges"]) != {CALL: 1}


def one_precision():
    "a log is taken for rounded, since its only row falls on a whole second"
    begin()
    write("1.csv", "time,src,dst", row(5 + CONTROL / 100, 40000))
    write("2.csv", "time,src,dst", row(5.7, 40001), row(9.1, 40002))
    cli("import", "--more", "leases.csv", "1.csv")
    return imp("2.csv").returncode != 0


def idle_pod():
    "a grown capture gets lease_too_late, since a pod was idle where it had ended"
    start()

    def event(second, host):
        flow = json.loads(packet(second, "ACK"))["flow"]
        flow["IP"]["source"], flow["source"] = f"10.0.0.{host}", dict(namespace="shop", pod_name=f"pod{host}")
        return json.dumps(dict(flow=flow))

    events = [event(t, host) for t in range(0, 120, 2) for host in (1, 2) if host == 1 or t % 60 == 4 or CONTROL]
    write("c.json", *events[: len(events) // 2])
    cli("import", "--more", "--hubble-leases", "--unfiltered", "c.json")
    final(T, T + 40)
    write("c.json", *events)
    cli("import", "--hubble-leases", "--unfiltered", "c.json")
    return "lease_too_late" in codes(final(T, T + 120))


def announced_ahead():
    "after one announcement that was dated a day ahead, windows close without the announced probe"
    start("--close-delay", "1s")

    def announce(since):
        call("/v1/leases", dict(source="scheduler", probes=[dict(source="probe", since=ts(since))]))

    announce(time.time() + (0 if CONTROL else 86400))
    until(lambda: call("/v1/sources?kind=flows")["sources"])
    cli("sources", "retire", "probe", "--kind", "flows")
    time.sleep(2)
    announce(due := time.time())
    for _ in range(40):
        call("/v1/flows", dict(source="other", run="r", complete_before=ts(time.time())))
        call("/v1/leases", dict(source="scheduler", complete_before=ts(time.time())))
        time.sleep(1)
    flows = [dict(time=ts(due + 10), src="10.0.0.7:1", dst="10.0.0.9:80")]
    return call("/v1/flows", dict(source="probe", run="r", seq=1, watching_since=ts(due), flows=flows))["status"] == "late"


def send(run, seq, *times, **more):
    flows = [dict(time=ts(t), src="10.0.0.7:1", dst="10.0.0.9:80") for t in times]
    return call("/v1/flows", dict(source="probe", run=run, seq=seq, flows=flows) | more)


def loss_under_vacant_seq():
    "a loss under a seq that was given up marks only its own window, if the next batch came first"
    start()
    call("/v1/leases", dict(source="scheduler", complete_before=ts(T + 100)))
    send("r", 1, T + 1)
    send("r", 2)
    for seq in (2, 3) if CONTROL else (3, 2):
        send("r", seq, T + 43 + seq, lost=500 * (seq == 2))
    send("r", 4, T + 90, complete_before=ts(T + 100))
    return "flows_lost" not in codes(final(T + 10, T + 40))


def namesakes_gap():
    "the windows of a namesake's missing batch are final with no notice"
    start("--close-delay", "1s", "--silence", "40s")
    began, own = time.time(), dict(source="own") if CONTROL else {}
    for second in range(1, 90):
        now = time.time()
        call("/v1/leases", dict(source="scheduler", complete_before=ts(now)))
        send("b", second, now, complete_before=ts(now))
        if second < 6 or second > 34:
            send("a", second if second < 6 else second - 28, now, complete_before=ts(now), **own)
        time.sleep(1)
    return not {"flows_lost", "sources_silent"} & set(codes(final(began + 20, began + 20.01)))


def dropped_fin():
    "a request that is dropped fails nothing, since the FIN after it is dropped too"
    begin()
    dropped = [packet(25, flags).replace("FORWARDED", "DROPPED") for flags in ["ACK", "ACK" if CONTROL else "FIN ACK"]]
    write("c.json", packet(1, "SYN"), packet(1, "SYN ACK", reply=True), packet(1, "ACK"), *dropped, packet(45, "SYN"))
    cli("import", "--unfiltered", "leases.csv", "c.json")
    return not any(e["failed"] for e in final(T + 20, T + 30)["edges"])


def distinct_copy():
    "under --distinct, a log and its longer copy in one command both count"
    begin()
    rows = [row(i / 10, 40000 + i) for i in range(101)]
    write("log.csv", "time,src,dst", *rows[:100])
    write("copy.csv", "time,src,dst", *rows)
    return imp(*["--distinct"] * (not CONTROL), "leases.csv", "log.csv", "copy.csv").returncode == 0 and total(final(T, T + 11)["edges"]) != 101


scene = globals()[sys.argv[1].replace("-", "_")]
main(scene, scene.__doc__, "the bug did not show")
