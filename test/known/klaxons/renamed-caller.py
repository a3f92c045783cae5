"""db dies and releases its address. web is deployed under a new name just then, and all its calls to that address fail. CONTROL=1: web keeps its name.

With the argument "job", the address was last held by a job that ended as planned, and a stale caller dials it for 20 s. Nothing may page then.
"""

import sys
import time

from rig import *

END = int(time.time()) // 60 * 60 - 60
ZERO = END - 15 * MINUTE


def pages(f):
    c = Cluster()
    c.replay(f, END)
    return c.pages()


def renamed():
    f = Fleet(ZERO - 15 * MINUTE)
    f.calls("web", "db", during((0, ZERO), share=10))
    f.calls("web" if CONTROL else "web-v2", "db", during((ZERO, END), share=10), 1)
    f.event("release", ZERO, address=f.address["db"], workload="db-1")
    if not pages(f):
        return "9,000 of 9,000 calls to db's last address have failed, and nothing pages"


def job():
    f = Fleet(ZERO - 15 * MINUTE)
    f.calls("web", "db", 5)
    f.calls("prometheus", "job", during((0, ZERO), share=0.2))
    f.event("release", ZERO, address=f.address["job"], workload="job-1")
    f.calls("web", "job", during((ZERO + 60, ZERO + 80)), 1)
    if pages(f):
        return "a job that ended as planned pages, for 20 calls of a caller that never called it"


main(job if sys.argv[1:] == ["job"] else renamed)
