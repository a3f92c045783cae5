#!/usr/bin/env python3
"""The static file is a link into current/, itself a link to a release. While the source is stopped, a release gives an address to another service, and is rolled back. That was never declared, so the line keeps its owner.

DIR=1: no links; the file's directory is moved away and back, and with LOG=1 then gets a new file. STICKY=1: its parent is like /tmp. CONTROL=1: the source is given current/static.txt, so the link is on its path."""

from rig import *

X, APP, DIR = "10.0.0.7", "10.0.0.6", os.environ.get("DIR") == "1" and not CONTROL
for release, service in ("1", "db"), ("2", "cache"):
    os.mkdir(f"{D}/{release}")
    write_file(f"{APP} web\n{X} {service}\n", release + "/static")


def deploy(release):
    if DIR:
        if os.path.exists(f"{D}/current"):
            os.rename(f"{D}/current", f"{D}/{3 - int(release)}")
        os.rename(f"{D}/{release}", f"{D}/current")
    else:
        os.symlink(release, f"{D}/next")
        os.rename(f"{D}/next", f"{D}/current")


def source():
    return start("agent-static", AGENT, "static", "--dir", f"{D}/dir", "--to", TO, f"{D}/current/static.txt" if CONTROL or DIR else f"{D}/static.txt")


if os.environ.get("STICKY") == "1":
    os.chmod(D, 0o1700)
deploy("1")
os.symlink("current/static.txt", f"{D}/static.txt")
start_map()
a = source()
await_owner(X, "db")
time.sleep(3)
stop(a)
deploy("2")
t0 = next_window()
calls(9, (APP, X + ":443"))
time.sleep(2)
deploy("1")
if os.environ.get("LOG") == "1":
    write_file("", "current/log")
source()
edges, notices = final(t0, t0 + 9)
assert sum(edges.values()) == 18
verdict(edges["web", "db"] != 18 or notices, f"a line that is the same after a stop gives {edges}, with the notices {notices}")
