"""A dead backend behind lines with no upstream, whose lease then ends. CONTROL=1: the lease stays."""

from lines import *

AT = "10.1.0.77"


def line(t, status, at=AT):
    return {
        "msec": f"{t:.3f}",
        "request_time": "0.002",
        "remote_addr": HOSTS["web"],
        "server_addr": HOSTS["ingress"],
        "server_port": "80",
        "status": str(status),
        "upstream_addr": f"{at}:8080",
    }


def test():
    start = (int(time.time()) - 700) // 10 * 10
    log = [line(start + s, 200 if s < 300 else 502) for s in range(600)]
    owned = leases(start - 3600)
    with open(owned, "a") as f:
        f.write(f"acquire,{iso(start - 3600)},{AT},s1,cart,\n" + ("" if CONTROL else f"release,{iso(start + 300)},{AT},s1,,\n"))
    up()
    leasemap("import", "--to", TO, "--format", "nginx", "--with", owned, write("access.log", log))
    settle(start + 400)
    got = roots(start)
    return got != ["cart"], f"critical roots: {got}; cart has {counts(start, 'cart')}"


main(test)
