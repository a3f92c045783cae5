"""wilds-12: bff closes six idle connections, which Zeek has forgotten, and repeats each FIN. CONTROL=1: those rows are left out."""

from rig import *


def row(t, client, port, state, history):
    return {
        "ts": t,
        "uid": f"C{port}{t:.0f}",
        "id.orig_h": HOSTS[client],
        "id.orig_p": port,
        "id.resp_h": HOSTS["checkout"],
        "id.resp_p": 8080,
        "proto": "tcp",
        "conn_state": state,
        "history": history,
    }


def test():
    start = (int(time.time()) - 900) // 10 * 10
    rows = [row(start + i, "web", 40000 + i, "SF", "ShADadFf") for i in range(600)]
    rows += [row(start + 1, "bff", 41000 + i, "S1", "ShADad") for i in range(6)]
    if not CONTROL:
        rows += [row(start + 400 + wait, "bff", 41000 + i, "SH", "F") for i in range(6) for wait in (0, 7, 14, 27, 53)]
    up()
    print(leasemap("import", "--to", TO, leases(start - 3600), write("conn.log", sorted(rows, key=lambda r: r["ts"]))).stderr.replace(DIR + "/", ""), end="")
    settle(start)
    failed = sum(e.get("failed", 0) for e in ask("edges", callee="checkout", **{"from": iso(start)})["edges"])
    return failed, f"no handshake failed, and the answer has {failed} failed flows; critical roots: {roots(start)}"


main(test)
