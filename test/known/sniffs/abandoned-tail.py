"""An import with --more is killed and then given up, while another feed watches the same time. CONTROL=1 leaves --more out."""

import os
import sys

sys.path.insert(0, os.environ["SRC"] + "/test/known/loads")
from rig import *

T, RATE = hours_ago(2), 1000


def open_sources():
    return [i["source"] for i in call("/v1/imports")["imports"] if i["state"] == "open"]


def test():
    start()
    lease_file(T - 60)
    cli("import", "leases.csv")
    write(
        "fw.csv",
        "time,src,dst,exporter",
        *("%s,10.0.0.7:%d,10.0.0.8:%d,fw1" % (ts(T + i / RATE), 1024 + i % 60000, 80 + i // 60000) for i in range(400 * RATE)),
    )
    write("web.csv", "time,src,dst", *("%s,10.0.0.9:%d,10.0.0.7:80" % (ts(T + i), 2000 + i) for i in range(500)))
    command = spawn("import", "--feed", "fw", *([] if CONTROL else ["--more"]), "fw.csv")
    while not open_sources():
        assert command.poll() is None, "the import ended too soon"
    command.kill()
    command.wait()
    cli("import", "--feed", "web", "web.csv")
    cli("imports", "abandon", open_sources()[0])
    a = final(T + 340, T + 399)
    print("the file's last minute:", counts(a["edges"]), "warnings:", codes(a))
    return counts(a["edges"]).get(("cart", "billing")) != 60 * RATE and "flows_lost" not in codes(a)


main(test, "the abandoned file's last minute is final without its 60,000 flows, and has no notice", "the missing flows have a notice")
