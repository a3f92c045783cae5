"""Reads small files with `leasemap recompute`, which shares the importer's readers. Usage: files.py CASE. CONTROL=1 leaves the trigger out."""

from rig import *

T = secs("2027-01-05T03:00:00")


def re(*args):
    r = run("recompute", *args, check=False)
    show(("recompute", *args), r.returncode, r.stdout)
    return r


def route():
    lease_file(T)
    write(
        "gw.jsonl",
        json.dumps(dict(kind="acquire", time=ts(T), address="10.0.0.1", workload="gw-1", service="gw", role="gateway")),
        json.dumps(dict(kind="route", time=ts(T), service="gw", port=80, backend="billing")),
        json.dumps({"kind": "route", "time": ts(T + 10), "service": "gw", "port": 80, "target" if CONTROL else "upstream": "checkout"}),
    )
    write("f.csv", "time,src,dst", ts(T + 25) + ",10.0.0.7:40000,10.0.0.1:80")
    return re("leases.csv", "gw.jsonl", "f.csv").returncode == 0


def ditto():
    d = "same" if CONTROL else '"'
    write(
        "l.csv",
        "start,end,address,team,workload,service",
        ts(T) + ",,10.0.0.9,shop,checkout-1,checkout",
        ts(T) + ",,10.0.0.7,%s,cart-1,cart" % d,
        ts(T) + ",,10.0.0.8,%s,billing-1,billing" % d,
    )
    write("f.csv", "time,src,dst", ts(T + 5) + ",10.0.0.7:40000,10.0.0.9:80")
    r = re("l.csv", "f.csv")
    return r.returncode == 0 and "billing" in r.stdout


def action():
    lease_file(T)
    write("f.jsonl", json.dumps({"time": ts(T + 5), "src": "10.0.0.7:40000", "dst": "10.0.0.9:80", "verdict" if CONTROL else "action": {"type": "deny"}}))
    return re("leases.csv", "f.jsonl").returncode == 0


def ev(t, a, b, flags=None, proto="TCP", reply=False, verdict="FORWARDED", l4=None):
    end = lambda e: {"namespace": "shop", "pod_name": e[2]} if e[2] else {"identity": 2, "labels": ["reserved:world"]}
    ports = {"source_port": a[1], "destination_port": b[1], **({"flags": {f: True for f in flags.split()}} if flags else {})}
    return json.dumps(
        {
            "flow": {
                "time": ts(T + t),
                "verdict": verdict,
                "IP": {"source": a[0], "destination": b[0]},
                "l4": l4 or {proto: ports},
                "source": end(a),
                "destination": end(b),
                "is_reply": reply,
                "node_name": "n1",
                "Type": "L3_L4",
            }
        }
    )


DB = ("10.0.0.9", 5432, "db-0")


def tenant():
    "cart dies; db's retransmissions go first to the vacant address, and then to its next tenant, whose policy drops them."
    old, none, new = [("10.0.0.7", 40000, n) for n in ("cart-0", None, "batch-0")]
    write(
        "c.jsonl",
        ev(1, old, DB, "SYN"),
        ev(1.001, DB, old, "SYN ACK", reply=True),
        ev(1.002, old, DB, "ACK PSH"),
        *([] if CONTROL else [ev(15, DB, none, "ACK", reply=True)]),
        ev(31, DB, new, "ACK", reply=True, verdict="DROPPED"),
    )
    r = re("--hubble-leases", "c.jsonl")
    return any("shop/batch" in l and "shop/db" in l for l in r.stdout.splitlines())


def reset():
    "A pooled connection from before the capture: cart sends a query, and db, which crashes on it, resets."
    c = ("10.0.0.7", 40000, "cart-0")
    w = ("10.0.0.8", 40001, "web-0")
    x = ("10.0.0.10", 80, "api-0")
    write(
        "c.jsonl",
        ev(0, w, x, "SYN"),
        ev(0.001, x, w, "SYN ACK", reply=True),
        ev(0.002, w, x, "ACK"),
        ev(2, c, DB, "ACK PSH"),
        ev(2.01, DB, c, "ACK" if CONTROL else "RST ACK", reply=True),
    )
    r = re("--hubble-leases", "c.jsonl")
    return "shop/cart" not in r.stdout


def icmp():
    "One datagram to a closed port. Its one ICMP error is seen as it leaves and as it arrives. A healthy one-way stream goes to the same pod."
    a = lambda p: ("10.0.0.7", p, "cart-0")
    s = lambda p: ("10.0.0.9", p, "agent-0")
    e = {"ICMPv4": {"type": 3, "code": 3}}
    write(
        "c.jsonl",
        ev(1, a(40000), s(8125), proto="UDP"),
        ev(1.5, a(40001), s(6831), proto="UDP"),
        ev(1.501, s(0), a(0), l4=e),
        *([] if CONTROL else [ev(1.502, s(0), a(0), l4=e)]),
    )
    r = re("--hubble-leases", "--json", "c.jsonl")
    return '"failed":2' in r.stdout.replace(" ", "")


def forever():
    write(
        "l.csv",
        "start,valid_to,address,workload,service",
        *("%s,%s,%s" % (ts(T), "" if CONTROL else "9999-12-31T23:59:59Z", x) for x in ("10.0.0.7,cart-1,cart", "10.0.0.9,checkout-1,checkout")),
    )
    write("f.csv", "time,src,dst", ts(T + 5) + ",10.0.0.7:40000,10.0.0.9:80")
    return re("l.csv", "f.csv").returncode != 0


main(globals()[sys.argv[1]], "the file is misread or refused", "the file is read rightly or refused with cause")
