"""wilds-6: a real HAProxy routes by host name. One request in five is from a crawler, for a host that it does not serve.
CONTROL=1: a rule answers those with 404, as nginx, Traefik and Envoy do by themselves. Needs root and haproxy."""

from rig import *

isolate()


def test():
    backend("checkout")
    haproxy("acl known hdr(host) shop.example", *["http-request return status 404 unless known"] * CONTROL, "use_backend checkout if known")
    start = time.time()
    for i in range(200):
        if [call("web", headers={"Host": "shop.example"}) for _ in range(4)] != [200] * 4:
            raise RuntimeError("a good request failed")
        call("batch", "/robots.txt", headers={"Host": "other.example"})
        time.sleep(0.3)
        watch()
    print([line for line in open(DIR + "/haproxy.log") if "robots" in line][0], end="")
    outages(start)
    return paged, f"all requests for a served host got 200; paged: {sorted(paged)}"


main(test)
