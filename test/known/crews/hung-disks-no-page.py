"""rolls-3: while all nodes' disks hang, nothing is stored, but no answer has ingest_refusing, and its alert does not fire.

The disks are one ext4 image under fsfreeze, so this needs root, and prometheus. HUNG=2 puts only two nodes on it.
CONTROL=1 stops ingest by killing two nodes instead.
"""

import os
import time

import prom
import rig

HUNG = int(os.environ.get("HUNG", "3"))


def story(c, disk):
    c.data = lambda i: os.path.join(disk if i < HUNG else rig.TMP, f"n{i}")
    c.create()
    c.static("10.0.0.1 web\n10.0.0.2 db\n")
    probe = rig.Probe(c, "probe", lambda t: [rig.flow(t, "10.0.0.1", "10.0.0.2")])
    prom.start(c, range(3), every="5s")
    c.wait_final(probe.began + 20)
    c.stop(1, 2) if rig.CONTROL else rig.run("fsfreeze", "--freeze", disk)
    time.sleep(170 if os.environ.get("FULL") == "1" else 80)
    rig.say(f"the last acknowledgement was {time.time() - probe.acks[-1]:.0f} s ago")
    for i in c.live():
        status = c.cli("status", to=c.addr(i), check=False)
        rig.say(f"n{i}: an answer has", rig.codes(c.http("/v1/edges", node=i)[1]), "and status exits with", status.returncode, status.text[:150])
    rig.say(prom.alerts(), "warnings:", [(r["metric"]["instance"], r["value"][1]) for r in prom.query('leasemap_warning{code="stale"}')])
    missing = {"LeasemapAnswersDegraded", *["LeasemapIngestRefusing"] * (HUNG > 1)} - set(dict(prom.alerts()))
    return missing and f"not even pending: {sorted(missing)}"


def test():
    image, disk, c = rig.path("image"), rig.path("disk"), rig.Cluster()
    os.mkdir(disk)
    rig.run("truncate", "--size", "2G", image)
    rig.run("mkfs.ext4", "-q", image)
    rig.run("mount", "-o", "loop", image, disk)
    try:
        return story(c, disk)
    finally:
        rig.run("fsfreeze", "--unfreeze", disk, check=False)
        c.stop()
        rig.run("umount", disk)


rig.main(test)
