"""A node returns with an empty disk, while another is full and has missed more than fits on it. CONTROL=1: it keeps its disk."""

from zrig import *


def test():
    ns = a, b, c = [Node(n, i) for i, n in enumerate("abc")]
    disk(c)
    for n in ns:
        n.start(*peers(ns), *FAST)
    found(ns)
    a.leases(window() - 600, *tenants(window() - 7200))
    fill(c, 40)
    until("the full disk", lambda: "short of disk" in str(a.status()["problems"]))
    address = lambda: "[2001:" + ":".join(os.urandom(2).hex() for _ in range(7)) + "]:80"
    many = [{"time": stamp(window()), "src": address(), "dst": address()} for _ in range(40000)]
    for i in range(120):
        a.flows(1, None, *many, source=f"big{i}")
    b.kill()
    time.sleep(8)
    if not CONTROL:
        shutil.rmtree(b.dir)
    b.start(*peers(ns))
    ready = until("", lambda: b.http("/readyz")[0] == 200, 40, must=False)
    tell(a)
    return not ready and "b has room, and is not ready after 40 s"


main(test)
