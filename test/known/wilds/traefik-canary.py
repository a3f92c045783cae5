"""wilds-15: a real Traefik splits one router between checkout and a canary, whose servers are then all taken out.
CONTROL=1: the canary has a router of its own. Needs root and traefik."""

from rig import *

isolate()


def configure(canary):
    services = {
        "checkout": {"loadBalancer": {"servers": [{"url": f"http://{HOSTS['checkout']}:8080"}]}},
        "canary": {"loadBalancer": {"servers": [{"url": f"http://{HOSTS['shadow']}:8080"}] * canary}},
        "split": {"weighted": {"services": [{"name": "checkout", "weight": 1}, {"name": "canary", "weight": 1}]}},
    }
    routers = {"shop": {"rule": "PathPrefix(`/`)", "service": "split"}}
    if CONTROL:
        routers = {name: {"rule": f"PathPrefix(`/{name}`)", "service": name} for name in ("checkout", "canary")}
    os.rename(write("new", [{"http": {"routers": routers, "services": services}}]), DIR + "/dynamic/shop.yml")


def test():
    backend("checkout"), backend("shadow")
    os.mkdir(DIR + "/dynamic")
    configure(1)
    spawn(
        "traefik",
        f"--entrypoints.web.address={HOSTS['ingress']}:80",
        f"--providers.file.directory={DIR}/dynamic",
        "--accesslog=true",
        "--accesslog.format=json",
        f"--accesslog.filepath={DIR}/access.log",
        "--global.checknewversion=false",
        "--global.sendanonymoususage=false",
    )
    listening(HOSTS["ingress"], 80)
    follow("traefik", DIR + "/access.log", flags=["--address", HOSTS["ingress"]])
    start, statuses = time.time(), set()
    for i in range(560):
        if i == 200:
            configure(0)
        statuses |= {call("web", "/checkout"), call("web", "/canary")}
        time.sleep(0.25)
        watch()
    if statuses != {200, 503}:
        raise RuntimeError(f"the client got {statuses}")
    failed = [line for line in map(json.loads, open(DIR + "/access.log")) if line["DownstreamStatus"] == 503][-1]
    print({k: failed.get(k) for k in ("DownstreamStatus", "RouterName", "ServiceName", "ServiceAddr")})
    now = sorted(s for s, o in outages(start).items() if o.get("pages"))
    return "checkout" in paged, f"the canary (shadow) has no servers, and checkout answers all its requests; paged: {sorted(paged)}; paging after 90 s: {now}"


main(test)
