"""wilds-7: a client breaks off its uploads through a real HAProxy. CONTROL=1: it finishes them. Needs root and haproxy."""

from rig import *

isolate()


def upload():
    with socket.create_connection((HOSTS["ingress"], 80), 2, (HOSTS["batch"], 0)) as s:
        s.sendall(b"POST /upload HTTP/1.1\r\nHost: shop\r\nContent-Length: 1000\r\n\r\n" + b"x" * (1000 if CONTROL else 100))
        time.sleep(0.2)
        if CONTROL:
            s.recv(1000)


def test():
    backend("checkout")
    haproxy("default_backend checkout")
    start = time.time()
    for i in range(150):
        if [call("web") for _ in range(4)] != [200] * 4:
            raise RuntimeError("a good request failed")
        upload()
        time.sleep(0.2)
        watch()
    time.sleep(4)
    print([line for line in open(DIR + "/haproxy.log") if "/upload" in line][0], end="")
    outages(start)
    got = counts(start - 10, "checkout")
    return got["batch"][1] or paged, f"requests and errors at checkout: {got}; paged: {sorted(paged)}"


main(test)
