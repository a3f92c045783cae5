"""wilds-2: one Service is over three Deployments, which Istio tells apart as subsets. One of them loses its pods.
CONTROL=1: it answers with 500 instead. The leases and routes are those that the Kubernetes source sends."""

from rig import *

VERSIONS = (1, 2, 3)
EXTRA = [("10.96.0.50", "reviews.svc", "front")] + [(f"10.1.0.5{v}", f"reviews-v{v}", "") for v in VERSIONS]


def moment(t, i, late):
    for v in VERSIONS:
        line = dict(cluster=f"outbound|8080|v{v}|reviews.shop.svc.cluster.local", called="10.96.0.50:8080", host=f"10.1.0.5{v}:8080", route="-")
        if late and v == 2:
            line.update(dict(status=500) if CONTROL else dict(status=503, flags="UH", details="no_healthy_upstream", host=None, own=None))
        yield istio(t, "web", "reviews", **line)


def test():
    at = iso(time.time() - 3600)
    routes = write("routes.csv", ["kind,time,service,port,backend"] + [f"route,{at},reviews.svc,8080,reviews-v{v}" for v in VERSIONS])
    got = roots(play("istio", moment, EXTRA, ["--with", routes]))
    return got != ["reviews-v2"], f"only reviews-v2 fails; critical roots: {got}"


main(test)
