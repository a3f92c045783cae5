#!/usr/bin/env python3
"""A backup is taken while the import of a grown log is unfinished. After a restore, no command can finish that import.
CONTROL=1: the backup is taken once the import has ended."""

from rig import *


def test():
    T = hours_ago(2)
    lease_file(T)
    start("--outage-pause", "1s", "--silence", "10s")

    def rows(seconds, each):
        return ("%s,10.0.0.7:%d,10.0.0.9:80" % (at, 33000 + n) for s in seconds for at in [ts(T + s)] for n in range(each))

    write("conn.csv", "time,src,dst", *rows(range(65), 1))
    assert imp("--more", "leases.csv", "conn.csv").returncode == 0
    final(T, T + 60)
    append("conn.csv", *rows(range(65, 165), 5000))
    p = spawn("import", "--more", "conn.csv")

    def is_open():
        return any(i["state"] == "open" for i in call("/v1/imports")["imports"])

    while not is_open():
        assert p.poll() is None
        p.send_signal(signal.SIGCONT)
        time.sleep(0.005)
        p.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
    if not CONTROL:
        cli("backup", "b.tar")
    p.send_signal(signal.SIGCONT)
    wait(p)
    assert p.returncode == 0
    if CONTROL:
        cli("backup", "b.tar")
    down()
    print("restoring")
    start(name="restored", command=("restore", "b.tar"))
    if imp("leases.csv", "conn.csv").returncode:
        for source in {i["source"] for i in call("/v1/imports")["imports"] if i["state"] == "open"}:
            print("abandoning")
            cli("imports", "abandon", source)
        imp("leases.csv", "conn.csv")
        time.sleep(3)
        a = edges(T, T + 170)
    else:
        a = final(T, T + 170, seconds=120)
    print("the log has 500065 rows; edges:", counts(a["edges"]), "warnings:", codes(a))
    return total(a["edges"]) != 500065


main(test, "the log can't be imported again after the restore", "all rows count once")
