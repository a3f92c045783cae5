"""chimes-2: a dead backend's errors go to its address's next tenant, if they are at a port where it has not answered in the log.
nginx's JSON names no upstream. search answers at 8080 and dies; mail gets the address; nginx goes on calling search at 8443.
CONTROL=1: it goes on calling at 8080."""

from lines import *

AT = "10.1.0.77"


def line(t, status, port):
    return {
        "msec": f"{t:.3f}",
        "request_time": "0.002",
        "remote_addr": HOSTS["web"],
        "server_addr": HOSTS["ingress"],
        "server_port": "80",
        "status": str(status),
        "upstream_addr": f"{AT}:{port}",
    }


def test():
    start = (int(time.time()) - 700) // 10 * 10
    log = [line(start + s, 200, 8080) for s in range(300)] + [line(start + 320 + s, 502, 8080 if CONTROL else 8443) for s in range(280)]
    owned = leases(start - 3600)
    with open(owned, "a") as f:
        f.write(f"acquire,{iso(start - 3600)},{AT},s1,search,\nrelease,{iso(start + 305)},{AT},s1,,\nacquire,{iso(start + 310)},{AT},c1,mail,\n")
    up()
    leasemap("import", "--to", TO, "--format", "nginx", "--with", owned, write("access.log", log))
    settle(start + 400)
    got, mail = roots(start), counts(start, "mail")
    return mail, f"critical roots: {got}; mail has {mail}, and ingress {counts(start, 'ingress')}"


main(test)
