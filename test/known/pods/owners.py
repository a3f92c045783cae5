#!/usr/bin/env python3
"""More ways in which the Kubernetes source gives a wrong owner. The argument names a story, and CONTROL=1 leaves its trigger out."""

import http.server

from rig import *

WEB, DB, POD = "10.244.1.5", "10.244.1.7", "10.244.1.9"


def orphan():
    "A StatefulSet is deleted with --cascade=orphan before the source first starts, so its pod goes by its own name. In the control that comes after."
    k = begin()
    k.node("n1", "192.168.0.1", "10.244.1.0/24")
    k.run("web-0", "web", WEB, ago=600)
    k.run("db-0", "db", DB, ago=600)
    owner = {"apiVersion": "apps/v1", "kind": "StatefulSet", "name": "db", "uid": "1", "controller": True}
    k("PATCH", "pods/db-0", {"metadata": {"labels": None, "generateName": "db-", "ownerReferences": [owner]}})
    if CONTROL:
        k.agent(delay="5s")
        await_owner(DB, "default/db")
    k("PATCH", "pods/db-0", {"metadata": {"ownerReferences": None}})
    CONTROL or k.agent(delay="5s")
    await_owner(WEB, "default/web")
    t0 = next_window()
    calls(9, (WEB, DB + ":80"))
    edges, who = final(t0, t0 + 9)[0], api(f"whois?address={DB}&at={iso(t0)}")
    verdict(edges["web", "db" if CONTROL else "db-0"] != 18 or who["name"] != "db-0", f"the pod's calls give {edges}, and its address {who}")


def front_in_a_stop():
    "In a stop, a Service over two services goes to a third's pod, which is then deleted. The control has no stop."
    k, live = begin(), {"live": "yes"}
    k.node("n1", "192.168.0.1", "10.244.1.0/24")
    k.run("web-0", "web", WEB, ago=600)
    k.run("cart-0", "cart", POD, ago=600, labels=live)
    k.run("canary-0", "canary", "10.244.1.8", ago=600, labels=live)
    k("POST", "services", {"metadata": {"name": "shop"}, "spec": {"clusterIP": "10.96.0.50", "selector": live, "ports": [{"port": 80}]}})
    agent = k.agent(delay="10s")
    await_owner("10.96.0.50", "default/shop.svc")
    time.sleep(10)
    CONTROL or stop(agent)
    began = k.run("mail-0", "mail", DB, labels=live)
    for pod in "cart-0", "canary-0":
        k("PATCH", "pods/" + pod, {"metadata": {"labels": {"live": None}}})
    time.sleep(12)
    k.end("mail-0", DB, began)
    CONTROL or k.agent(delay="10s")
    time.sleep(15)
    t0 = next_window()
    calls(9, (WEB, "10.96.0.50:80"), failed=True)
    cart, mail = (answer(t0, t0 + 9, "&callee=default/" + name)["failing"] for name in ("cart", "mail"))
    verdict(any(not row.get("uncertain") for row in cart) or not mail, f"the calls that are rejected for mail give cart {cart}, and mail {mail}")


def unrouted_proxy():
    "Two clusters run one proxy, and east's pod has never had a route. In the control it has its own."
    east, west = Kube("east"), Kube("west", 1, "10.97.0.0/16")
    start_map()
    static("10.9.0.1 storefront\n")
    for i, k, backend in (1, east, "checkout"), (2, west, "search"):
        k.ready().node(k.name, f"10.0.{i}.1", f"10.{i}.0.0/24")
        k.run(backend, backend, f"10.{i}.0.5", k.name, ago=600)
        k.run("edge-0", "edge", f"10.{i}.0.6", k.name, ago=600)
        routes = {"leasemap/routes": f"443={backend}:80"} if k is west or CONTROL else {}
        k("PATCH", "pods/edge-0", {"metadata": {"annotations": {"leasemap/role": "proxy", **routes}}})
        k.agent("--cluster", k.name, delay="5s")
        await_owner(f"10.{i}.0.6", "default/edge")
    time.sleep(3)
    t0 = next_window()
    calls(9, ("10.9.0.1", "10.1.0.6:443"), ("10.1.0.6", "10.1.0.5:80"))
    verdict(final(t0, t0 + 9)[0]["storefront", "search"], "calls through east's proxy follow west's route")


def mute_proxy(k, mute, listed):
    "Serves the API as the configuration named mute. While mute is set, watches of pods bring nothing. Each whole list of pods sets listed."

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            of_pods, watches = self.path.startswith("/api/v1/pods"), "watch=true" in self.path
            server = http.client.HTTPSConnection("127.0.0.1", k.port, context=TLS)
            server.request("GET", self.path, headers={"Authorization": "Bearer " + TOKEN, "Accept": self.headers["Accept"]})
            reply = server.getresponse()
            self.send_response_only(reply.status)
            self.send_header("Content-Type", reply.headers["Content-Type"])
            self.end_headers()
            while data := reply.read1():
                if not (of_pods and watches and mute.is_set()):
                    self.wfile.write(data)
            if of_pods and not watches and "limit=1&" not in self.path + "&":
                listed.set()

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", k.port + 5), Handler)
    proxy.handle_error = lambda *_: None  # The source drops its watches.
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    k.config("mute", f"http://127.0.0.1:{k.port + 5}")


def between_lists():
    "A pod comes and goes between two lists, while the watch brings nothing. In the control the watch works."
    k, mute, listed = begin(), threading.Event(), threading.Event()
    static("10.244.0.0/16 office\n")
    k.node("n1", "192.168.0.1")
    k.run("db-0", "db", DB, ago=600)
    mute_proxy(k, mute, listed)
    k.agent(config="mute", delay="10s")
    await_owner(DB, "default/db")
    if not CONTROL:
        mute.set()
        listed.clear()
        until("another list", listed.is_set, 60)
    began = k.run("job-0", "job", POD)
    calls(2, (POD, DB + ":80"))
    k.end("job-0", POD, began)
    verdict(final(began, began + 3)[0]["office", "db"], "a pod's calls are given to a range")


globals()[sys.argv[1].replace("-", "_")]()
