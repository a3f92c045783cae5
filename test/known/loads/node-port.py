#!/usr/bin/env python3
"""Imports a capture of one call through a node port, whose sides two other nodes report. With CONTROL=1 the port's own node reports both."""

from rig import *

T = hours_ago(3)


def syn(second, node, source, destination, port):
    ends = {end: dict(labels=["reserved:remote-node"], identity=6) for end, ip in [("source", source), ("destination", destination)] if ip.startswith("10.9")}
    ports = dict(source_port=40000, destination_port=port, flags=dict(SYN=True))
    addresses = dict(source=source, destination=destination, ipVersion="IPv4")
    flow = dict(time=ts(T + second), verdict="FORWARDED", IP=addresses, l4=dict(TCP=ports), Type="L3_L4", node_name=node, is_reply=False, **ends)
    return json.dumps(dict(flow=flow))


def scene():
    start()
    lease_file(T)
    first, second = "bb" if CONTROL else "ac"
    write("c.json", syn(5, first, "10.0.0.7", "10.9.0.2", 31299), syn(5.001, second, "10.9.1.2", "10.0.0.9", 80))
    cli("import", "--unfiltered", "leases.csv", "c.json")
    answer = final(T, T + 10)
    print(counts(answer["edges"]), answer.get("possible_callers"), codes(answer))
    return total(answer["edges"]) != 1


main(scene, "a call through a node port counts twice", "the bug did not show")
