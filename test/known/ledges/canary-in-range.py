"""One upstream has checkout and its canary. The canary dies, its lease ends, and the proxy goes on calling its address.
A range, 10.1.0.0/16, is leased to `office`. CONTROL=1 has no range."""

from lines import *

CANARY = "10.1.0.31"


def test():
    bad = 300
    start = (int(time.time()) - bad - 400) // 10 * 10
    died, log = start + 300, []
    for s in range(300 + bad):
        t = start + s
        log += [ingress(t, "web"), ingress(t, "web"), ingress(t, "web", 502 if t >= died else 200, CANARY + ":8080")]
    owned = leases(start - 86400)
    with open(owned, "a") as f:
        f.write(f"acquire,{iso(start - 86400)},{CANARY},c,canary,\nrelease,{iso(died)},{CANARY},c,,\n")
        f.write("" if CONTROL else f"acquire,{iso(start - 86400)},10.1.0.0/16,o,office,\n")
    up()
    leasemap("import", "--to", TO, "--format", "nginx", "--address", HOSTS["ingress"], "--with", owned, write("access.log", log))
    settle(start)
    got = roots(start)
    late = {s: counts(died + bad - 120, s).get("web") for s in ("checkout", "canary", "ingress", "office", "(unattributed)")}
    return got != ["canary"], f"critical roots: {got}; requests and errors in the last two minutes: {late}"


main(test)
