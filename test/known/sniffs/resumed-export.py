"""A job exports the last minutes of a log with two observers. One run is killed midway, and the next export begins 30 s later than that one.
With `early` it is killed before it has sent a flow, and with `late` once its flows are saved. CONTROL=1 lets it finish."""

import os
import sys

sys.path.insert(0, os.environ["SRC"] + "/test/known/loads")
from rig import *

RATE, LATE = 20, sys.argv[1] == "late"


def export(name, t, since, until):
    "fw2 dates each call 3 s before fw1, and its row is written 2 s after fw1's."
    rows = []
    for i in range(until * RATE):
        ends = "10.0.0.7:%d,10.0.0.8:80" % (1024 + i)
        rows += [(i / RATE, "%s,%s,fw1" % (ts(t + i / RATE), ends)), (i / RATE + 2, "%s,%s,fw2" % (ts(t + i / RATE - 3), ends))]
    write(name, "time,src,dst,exporter", *(line for written, line in sorted(rows) if since <= written < until))
    return name


def is_open():
    return any(i["state"] == "open" for i in call("/v1/imports")["imports"])


def interrupt(command, t):
    "Lets it run in short steps, and reports whether it was killed at the wanted one."
    sent = lambda: total(edges(t + 300, t + 309)["edges"]) > 0
    while command.poll() is None:
        command.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        if is_open() and (not LATE or time.sleep(1.5) or sent()):
            command.kill()
            command.wait()
            time.sleep(1.5)
            return is_open() and sent() == LATE
        command.send_signal(signal.SIGCONT)
        time.sleep(0.002)
    return False


def test():
    start()
    lease_file(hours_ago(3) - 60)
    cli("import", "leases.csv")
    for attempt in range(8):
        t, job = hours_ago(3) + 900 * attempt, ("--feed", "fw%d" % attempt, "--skip-covered")
        cli("import", *job, "--more", export("a.csv", t, 0, 300))
        command = spawn("import", *job, "--more", export("b.csv", t, 100, 502))
        if CONTROL and wait(command) or interrupt(command, t):
            break
        cli("import", *job, "b.csv")  # The kill came at another step.
    else:
        raise RuntimeError("no kill came at the wanted step")
    if imp(*job, export("c.csv", t, 130, 600)).returncode:
        print(cli("imports").stdout)
        return True
    r = cli("recompute", "--wait", "30s", "leases.csv", export("all.csv", t, 0, 600), check=False)
    show(("recompute",), r.returncode, r.stdout)
    return r.returncode == 1


main(
    test,
    "the next export could not finish the import" if LATE else "calls are final in the wrong window",
    "the next export finished the import, and the cluster equals the log",
)
