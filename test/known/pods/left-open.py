#!/usr/bin/env python3
"""What the lease sources' fixes leave open. The argument names a story, and CONTROL=1 leaves its trigger out."""

import rig
from rig import *

WEB, POD, FRONT = "10.244.1.5", "10.244.1.9", "10.96.0.50"


def two_pods():
    k = begin()
    k.node("n1", "192.168.0.1", "10.244.1.0/24")
    k.run("web-0", "web", WEB, ago=600)
    return k, k.run("cart-0", "cart", POD, ago=600, labels={"live": "yes"})


def window_of(*pairs, failed=False):
    t0 = next_window()
    calls(9, *pairs, failed=failed)
    return t0


def end_gap(k):
    if not CONTROL:
        k.forget_history()
        k.agent(delay="10s")


def role():
    "A pod is a gateway for a part of a long stop, in which its status is written too. The control has no stop."
    k, began = two_pods()
    k.run("db-0", "db", "10.244.1.7", ago=600)
    agent = k.agent(delay="10s")
    await_owner("10.244.1.7", "default/db")
    CONTROL or stop(agent)
    k("PATCH", "pods/cart-0?fieldManager=annotate", {"metadata": {"annotations": {"leasemap/role": "gateway", "leasemap/routes": "443=db:80"}}})
    time.sleep(5)
    t0 = window_of((WEB, POD + ":443"), (POD, "10.244.1.7:80"))
    time.sleep(12)
    k("PATCH", "pods/cart-0?fieldManager=annotate", {"metadata": {"annotations": None}})
    k.status("cart-0", POD, container(running(began)))
    end_gap(k)
    verdict(final(t0, t0 + 9)[0]["web", "cart"], "calls that a gateway relayed to db end at it as a service")


def selected():
    "A Service also selects another service's pod, which comes and goes in a long stop. The control has no stop."
    k, _ = two_pods()
    k("POST", "services", {"metadata": {"name": "shop"}, "spec": {"clusterIP": FRONT, "selector": {"live": "yes"}, "ports": [{"port": 80}]}})
    agent = k.agent(delay="10s")
    await_owner(FRONT, "default/cart")
    time.sleep(10)
    CONTROL or stop(agent)
    began = k.run("mail-0", "mail", "10.244.1.7", labels={"live": "yes"})
    time.sleep(5)
    t0 = window_of((WEB, FRONT + ":80"))
    k.end("mail-0", "10.244.1.7", began)
    end_gap(k)
    verdict(final(t0, t0 + 9)[0]["web", "cart"], "calls to a Service over two services are all given to one")


def outside_pool():
    "A pod that is never reported is the first in its subnet. In the control it is beside the others."
    unreported("10.1.0.9" if CONTROL else "10.1.7.9", "10.1.0.0/16")


def narrow_range():
    "A pod that is never reported is in a /29. In the control that is a /28."
    unreported("10.1.0.6", "10.1.0.0/28" if CONTROL else "10.1.0.0/29")


def unseen_range():
    "A pod that is never reported is in the pool, and in a /28 in which none has been seen. In the control that is a /27, in which one has."
    unreported("10.1.0.17", "10.1.0.0/27" if CONTROL else "10.1.0.16/28")


def beside_a_range(stray, named):
    k = begin()
    static(named + " office\n")
    k.node("n1", "192.168.0.1")
    k.run("db-0", "db", "10.1.0.5", ago=600)
    k.agent(delay="30s")
    await_owner("10.1.0.5", "default/db")
    await_owner(stray, "office")
    k.create("job-0", "job")
    return k


def same_second():
    "A pod's unreported run ends in the second in which its next one starts, at another address. In the control that starts a second later."
    k, t0 = beside_a_range("10.1.0.8", "10.1.0.0/16"), next_window()
    time.sleep(2)
    call("10.1.0.8", "10.1.0.5:80")
    moved = time.time()
    time.sleep(3)
    k.status("job-0", "10.1.0.7", container(running(moved + CONTROL), restarts=1, last=exited(t0, moved)), startTime=second(t0))
    verdict(final(t0, t0 + 9)[0]["office", "db"], "a pod's call is given to a range")


def unreported(stray, named):
    k = beside_a_range(stray, named)
    t0 = window_of((stray, "10.1.0.5:80"))
    k("DELETE", "pods/job-0?gracePeriodSeconds=0")
    verdict(final(t0, t0 + 9)[0]["office", "db"], "a pod's calls are given to a range")


def upgraded_slice():
    "A slice lists a pod and a host as the source is upgraded from $LEASEMAP_AGENT_OLD, and then only the host. The control has no upgrade."
    k, _ = two_pods()
    slices, endpoints = "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices", [{"addresses": [ip]} for ip in ("172.20.0.9", POD)]
    time.sleep(3)
    k("POST", "services", {"metadata": {"name": "shop"}, "spec": {"clusterIP": FRONT, "ports": [{"port": 80}]}})
    metadata = {"name": "shop", "labels": {"kubernetes.io/service-name": "shop"}}
    k("POST", slices, {"metadata": metadata, "addressType": "IPv4", "ports": [{"name": "", "port": 80}], "endpoints": endpoints})
    rig.AGENT = AGENT if CONTROL else os.environ["LEASEMAP_AGENT_OLD"]
    agent, rig.AGENT = k.agent(delay="10s"), AGENT
    await_owner(POD, "default/cart")
    time.sleep(10)
    stop(agent)
    k.run("mail-0", "mail", "10.244.1.7")
    k.agent(delay="10s")
    await_owner("10.244.1.7", "default/mail")
    k("PATCH", slices + "/shop", {"endpoints": endpoints[:1]})
    time.sleep(10)
    t0 = window_of((WEB, FRONT + ":80"), failed=True)
    verdict(answer(t0, t0 + 9, "&callee=default/cart")["failing"], "cart has left the Service, and gets its rejected calls")


def vanished():
    "A service with no Service has lost its pods as the source is upgraded from $LEASEMAP_AGENT_OLD. The control has no upgrade."
    k, began = two_pods()
    rig.AGENT = AGENT if CONTROL else os.environ["LEASEMAP_AGENT_OLD"]
    agent, rig.AGENT = k.agent(delay="10s"), AGENT
    await_owner(POD, "default/cart")
    k.end("cart-0", POD, began)
    until("unready", lambda: api("edges?callee=default/cart").get("unready_since"))
    time.sleep(20)
    stop(agent)
    k.agent(delay="10s")
    time.sleep(20)
    verdict(not api("edges?callee=default/cart").get("unready_since"), "a service with no pods is no longer said to have none")


def new_prefix():
    "The map is restored from before the source got a --service-prefix. In the control it restarts with none."
    k, _ = two_pods()
    agent = k.agent(delay="5s")
    await_owner(POD, "default/cart")
    leasemap("backup", "--to", TO, D + "/backup.tar")
    t0 = window_of((WEB, POD + ":80"))
    time.sleep(16)
    stop(agent)
    prefix = "" if CONTROL else "east/"
    k.agent("--service-prefix", prefix, delay="5s")
    await_owner(POD, prefix + "default/cart")
    down()
    leasemap("restore", D + "/backup.tar", "--dir", D + "/map2", "--port", str(PORT))
    await_owner(POD, prefix + "default/cart")
    who = until("settling", lambda: (w := api(f"whois?address={POD}&at={iso(t0 + 5)}"))["settled"] and w)
    verdict(who.get("service") != "default/cart", f"a pod that never changed has no owner between the backup and the new prefix: {who}")


def late_bookmarks() -> None:
    "Nothing changes but a ConfigMap, and etcd sends progress notices as seldom as by default. In the control it sends them every 5 s."
    k = Kube(notices="5s" if CONTROL else "10m")
    start_map()
    k.ready().node("n1", "192.168.0.1")
    k.run("web-0", "web", WEB, ago=600)
    static("172.20.0.9 db\n")
    k.agent(delay="10s")
    await_owner(WEB, "default/web")
    t0 = next_window() + 20
    while time.time() < t0 + 20:
        k("POST", "configmaps", {"metadata": {"generateName": "other-"}})
        calls(1, (WEB, "172.20.0.9:5432"))
    verdict(final(t0, t0 + 19)[0]["web", "(unattributed)"], "a static line has no owner beside a healthy Kubernetes cluster")


def server_restart() -> None:
    "Nothing changes but a ConfigMap, and the API server restarts. In the control it runs on."
    k, _ = two_pods()
    k("POST", "services", {"metadata": {"name": "shop"}, "spec": {"clusterIP": FRONT, "selector": {"live": "yes"}, "ports": [{"port": 80}]}})
    static("172.20.0.9 db\n")
    k.agent(delay="10s")
    await_owner(FRONT, "default/cart")
    time.sleep(10)
    k("POST", "configmaps", {"metadata": {"name": "other"}})
    CONTROL or stop(k.server, signal.SIGKILL)
    t0 = window_of((WEB, FRONT + ":80"), (WEB, "172.20.0.9:5432"))
    CONTROL or k.serve()
    verdict(final(t0, t0 + 9)[0]["web", "(unattributed)"], "a Service or a static line has no owner while the API server restarts")


globals()[sys.argv[1].replace("-", "_")]()
