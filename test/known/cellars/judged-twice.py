"""db has one outage of 5 minutes, which is final. Later in that hour a lease source goes silent, for longer than fine-retention.
One node's disk is nearly full when the source returns. CONTROL=1 leaves the disk with room. It needs root, unshare and loop devices.
"""

from rig import *


def main():
    isolate()
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s", "--fine-retention", "1h", "--shards", "2"], disk_mb=900).up()
    now = time.time() // 60 * 60
    hour = now // 3600 * 3600 - 6 * 3600
    s = Silence(c, 4, ago=(now - hour - 2400) / 3600 - 4)
    s.dead = lambda t: hour + 600 <= t < hour + 900
    s.play()
    outages = lambda: [
        (o["since"][11:19], o.get("until", "")[11:19], o["failed"], o["id"]) for o in c.ask(0, "/v1/outages", fresh=False, from_=s.start, to=s.end)["outages"]
    ]
    before = wait("the outage", outages)
    time.sleep(10)
    if not CONTROL:
        disk = os.statvfs(c.disk(2))
        subprocess.run(["fallocate", "-l", str(disk.f_bavail * disk.f_frsize - (220 << 20)), c.disk(2) + "/ballast"], check=True)
    time.sleep(8)
    s.back()
    wait("finality", lambda: c.mark(0) >= s.end - 10)
    time.sleep(15)
    if not CONTROL:
        os.remove(c.disk(2) + "/ballast")
    time.sleep(15)
    after = outages()
    print("before:", before, "\nafter:", after)
    if after != before:
        return "db had one final outage with %d failed calls. Now the outages are %s" % (before[0][2], after)


run(main)
