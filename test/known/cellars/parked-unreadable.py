"""One node may not read its files of parked flows, as after a copy that changed their owner. Then their lease source returns.
HOW=history does the same to its drafts. CONTROL=1 removes the files instead. It needs root, since the nodes run as another user.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s", "--shards", "1"], user=65534).up()
    s = Silence(c, 2)
    s.STEP = 300
    s.play()
    files = wait("parked files", lambda: s.files(0, "*.parked"))
    time.sleep(3)
    log = "flow log " + os.path.basename(os.path.dirname(files[0])).split("-")[1]
    n = int(next(g for g in c.status(0)["groups"] if g["name"] == log)["leader"][1:])
    for f in s.files(n, "*.draft*" if os.environ.get("HOW") == "history" else "*.parked")[:1]:
        os.remove(f) if CONTROL else (os.chown(f, 0, 0), os.chmod(f, 0o600))
    s.back()
    try:
        wait("finality", lambda: c.mark(0) >= s.end - 10, 90)
    except RuntimeError:
        status = c.status(n)
        print(c.command(n, "status").stdout, c.log(n)[-300:])
        return "90 s after the source's return final_before is still %s. healthy is %s, with the problems %s" % (
            status["final_before"],
            status["healthy"],
            status["problems"],
        )


run(main)
