"""Release 0.4.0 restores a cluster. Node c restarts while b is away, and dies. The others are upgraded. CONTROL=1: c does not restart."""

from crig import *


def test():
    old = path("leasemap-0.4.0")  # Without its agent, which takes minutes to build.
    run("git", "-C", os.environ["SRC"], "archive", "--prefix", "old/", "-o", path("old.tar"), COMMITS["0.4.0"])
    run("tar", "xf", "old.tar", cwd=TMP)
    run("go", "build", "-trimpath", "-o", old, "./cmd/leasemap", cwd=path("old"))
    first = cluster(*FAST, name="first-", program=old)
    first[0].cli("backup", path("b.tar"))
    down(first)
    a, b, c = cluster(*FAST, program=old, backup=path("b.tar"))
    time.sleep(3)
    b.stop()
    if not CONTROL:
        time.sleep(7)
        c.stop()
        c.start()
        until("c's restart", lambda: c.http("/readyz")[0] == 200)
        time.sleep(3)
    a.stop()
    c.kill()
    for n in a, b, c:
        n.program = LEASEMAP
    a.start(), b.start()
    refused = until("", lambda: "another restore" in str([a.status(), b.status()]), 15, must=False)
    say(a.status().get("problems"))
    return refused and "two sound nodes of one cluster refuse each other"


main(test)
