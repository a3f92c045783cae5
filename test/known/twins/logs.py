"""Imports logs into a real cluster. Usage: logs.py CASE. CONTROL=1 leaves the trigger out."""

from rig import *

T, HEAD = hours_ago(2), "time,src_ip,dst_ip,dst_port"


def row(s, src="10.0.0.7"):
    return "%s,%s,10.0.0.9,80" % (ts(T + s), src)


def begin():
    start()
    lease_file(T - 3600)
    imp("leases.csv", "--more", quiet=True)


def count(want):
    write("end.csv", HEAD, row(600, "10.0.0.8"))
    imp("end.csv", quiet=True)
    a = final(T, T + 300)
    got = total(a["edges"])
    print("final flows", got, "want", want, "late", total(a.get("late")), codes(a))
    return got != want


def first_second():
    "The manual has logs with whole seconds and no source ports take --distinct. The job first runs while the log has one second."
    begin()
    write("conn.csv", HEAD, row(1), row(1, "10.0.0.8"), row(2 if CONTROL else 1))
    imp("conn.csv", "--distinct", "--more")
    append("conn.csv", row(3), row(4))
    imp("conn.csv", "--distinct", "--more")
    return count(5)


def shorter():
    "Two runs of one job overtake each other. Rows are dated by their start and written at their end, as Zeek's are."
    begin()
    rows = [row(s) for s in (2, 3, 4)]
    write("conn.csv", HEAD, *rows, row(5 if CONTROL else 1))
    imp("conn.csv", "--distinct", "--more")
    write("conn.csv", HEAD, *rows)
    imp("conn.csv", "--distinct", "--more")
    return count(4)


def piped():
    "Two machines' hourly logs come through a pipe, with --distinct. Both begin in the hour's first second."
    begin()
    for src, n, first in ("10.0.0.7", 5, 0), ("10.0.0.8", 3, int(CONTROL)):
        r = subprocess.run(
            [BIN, "import", "--to", to(), "--distinct", "--more", "-"],
            input="\n".join([HEAD, *(row(first + s, src) for s in range(n)), ""]),
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        show(("import --distinct -",), r.returncode, r.stdout)
    return count(8)


def minute():
    "A log with whole seconds is rotated on the minute, and the new one has one second so far."
    begin()
    write("conn.1.csv", HEAD, row(5), row(17), row(31))
    write("conn.csv", HEAD, row(61 if CONTROL else 60))
    return imp("conn.1.csv", "conn.csv", "--more").returncode != 0


def reset():
    "cart's pooled connection is reset by db. The manual's own command imports the capture."

    def ev(t, a, b, flags, reply=False):
        end = lambda e: {"namespace": "shop", "pod_name": e[2]}
        return json.dumps(
            {
                "flow": {
                    "time": ts(T + t),
                    "verdict": "FORWARDED",
                    "IP": {"source": a[0], "destination": b[0]},
                    "source": end(a),
                    "destination": end(b),
                    "is_reply": reply,
                    "l4": {"TCP": {"source_port": a[1], "destination_port": b[1], "flags": dict.fromkeys(flags.split(), True)}},
                    "node_name": "n1",
                    "Type": "L3_L4",
                }
            }
        )

    db, web, api, lines = ("10.0.0.9", 5432, "db-0"), ("10.0.0.8", 41000, "web-0"), ("10.0.0.10", 80, "api-0"), []
    for s in range(0, 30, 3):
        cart = ("10.0.0.7", 40000 + s, "cart-0")
        lines += [
            ev(s, web, api, "ACK PSH"),
            ev(s + 0.01, api, web, "ACK PSH", True),
            ev(s + 1, cart, db, "ACK PSH"),
            ev(s + 1.01, db, cart, "ACK" if CONTROL else "RST ACK", True),
        ]
    start()
    write("c.jsonl", *lines)
    if "--unfiltered" in imp("c.jsonl", "--hubble-leases", "--unfiltered").stdout:
        imp("c.jsonl", "--hubble-leases")
    a = final(T, T + 20, "&callee=shop/db")
    r = cli("callers", "shop/db", "--from", ts(T), "--to-time", ts(T + 20), check=False)
    show(("callers shop/db",), r.returncode, r.stdout)
    return not a["edges"] and not a.get("possible_callers") and not a["warnings"]


def upgraded():
    "0.5.0 imports a log with one ICMP row, and the same job runs again after the upgrade. Needs $LEASEMAP_OLD."
    import rig

    new, rig.BIN = rig.BIN, os.environ["LEASEMAP_OLD"]
    begin()
    write("conn.csv", HEAD + ",proto", row(1) + ",tcp", row(2) + (",udp" if CONTROL else ",icmp"), row(3) + ",tcp", row(4) + ",tcp")
    imp("conn.csv", "--distinct", "--more")
    down()
    rig.BIN = new
    up()
    append("conn.csv", row(9) + ",tcp")
    imp("conn.csv", "--distinct", "--more")
    return count(5)


main(globals()[sys.argv[1]], "the count or the answer is wrong, or a good file is refused", "every row counts once")
