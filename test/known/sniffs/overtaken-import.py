"""Two runs of an import job overlap, and the older one ends last. CONTROL=1 lets it end first."""

import os
import sys

sys.path.insert(0, os.environ["SRC"] + "/test/known/loads")
from rig import *

T, RATE = hours_ago(2), 1000


def export(name, first, last):
    rows = ("%s,10.0.0.7:%d,10.0.0.8:%d,fw1" % (ts(T + i / RATE), 1024 + i % 60000, 80 + i // 60000) for i in range(first * RATE, last * RATE))
    write(name, "time,src,dst,exporter", *rows)


def test():
    start()
    lease_file(T - 60)
    cli("import", "leases.csv")
    export("a.csv", 0, 600)  # Each run exports the last minutes of one firewall's log.
    export("b.csv", 0, 720)
    export("c.csv", 630, 840)
    export("d.csv", 750, 960)
    job = ("--feed", "fw", "--skip-covered")
    slow = spawn("import", *job, "--more", "a.csv")
    if not CONTROL:
        while not any(i["state"] == "open" for i in call("/v1/imports")["imports"]):
            assert slow.poll() is None, "the first run ended too soon"
        slow.send_signal(signal.SIGSTOP)
        assert imp(*job, "--more", "b.csv").returncode == 0
        slow.send_signal(signal.SIGCONT)
    wait(slow)
    if CONTROL:
        assert imp(*job, "--more", "b.csv").returncode == 0
    refused = [imp(*job, "--more", "c.csv").returncode, imp(*job, "d.csv").returncode]
    time.sleep(10)
    print(cli("imports").stdout)
    a = edges(T, T + 959)
    not_final = sum(w["state"] != "final" for w in a["windows"])
    print("exit codes of the later runs: %s; %d of %d flows; %d windows are not final" % (refused, total(a["edges"]), 960 * RATE, not_final))
    return any(refused) or not_final or total(a["edges"]) != 960 * RATE


main(
    test,
    "flows that are in are listed as held, so the feed's later commands are refused and nothing becomes final",
    "every flow counted once, and became final",
)
