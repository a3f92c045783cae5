"""A lease source is silent for longer than fine-retention. One node is down when it returns, and one draft on that node's disk is damaged.
That node has a small --disk-budget only so that it takes a snapshot soon, as any does within hours.
HOW=running: the node stays up, and has lost all its drafts. CONTROL=1 leaves the drafts whole.
"""

import glob

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s", "--fine-retention", "1h", "--shards", "1"]).up()
    s = Silence(c, 5)
    s.play()
    wait("drafts", lambda: len(s.files(2, "*-60s.draft*")) >= (s.end - s.stop) / 60 - 2)
    drafts, running = s.files(2, "*-60s.draft*"), os.environ.get("HOW") == "running"
    if not running:
        c.stop(2, signal.SIGTERM)
        c.start(2, "--disk-budget", "1")
        c.healthy()
        pad(c, s)
        wait("a snapshot", lambda: glob.glob(c.data(2) + "/store-*/snapshots/%s-*" % os.path.basename(os.path.dirname(drafts[0]))), 100)
        time.sleep(3)
        c.stop(2, signal.SIGTERM)
    for f in [] if CONTROL else drafts if running else drafts[70:71]:
        os.truncate(f, 100)
    s.back()
    wait("finality", lambda: c.mark(0) >= s.end - 10)
    wait("the others to delete their drafts", lambda: not s.files(0, "*.draft*") + s.files(1, "*.draft*"), 100)
    time.sleep(5)
    if not running:
        c.start(2)
    time.sleep(float(os.environ.get("WAIT", 90)))
    status = c.status(2)
    c.stop(0), c.stop(1)
    time.sleep(3)
    code, a = call(c.port(2), "/v1/edges?" + urllib.parse.urlencode({"from": iso(s.start), "to": iso(s.end)}), timeout=25)
    if code != 200 or a["partial"] or edges(a) != s.expected() or not status["healthy"]:
        return "the node has not repaired its copy: %s. Alone, it answers %s" % (status["problems"], a if code != 200 else codes(a))


run(main)
