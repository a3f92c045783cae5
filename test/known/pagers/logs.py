"""What access logs get wrong. The argument names the story, and CONTROL=1 leaves its trigger out."""

import json

from rig import CONTROL, Fleet, acquire, choose, every, need, past, release, stamp

END = past(120)
AT = END - 60


def fleet():
    """Has the gateway box, with no route, and the services web, cart and db."""
    f = Fleet(END - 900)
    for name in ("box", "web", "cart", "db"):
        f.add(name, "gateway" if name == "box" else "service")
    for t in every(1, f.start, END):
        f.call(t, "cart", "db")
    return f


def request(f, t, client, box, backend, **more):
    return {"time": stamp(t), "src": f.ips[client] + ":40000", "dst": f.ips[box] + ":80", "backend": f.ips[backend] + ":80", "status": 200, **more}


def replay(c, f, requests):
    head = {"source": "log", "run": "r", "watching_since": stamp(f.start)}
    c.text("/v1/flows", {**head, "seq": 1, "complete_before": stamp(f.start), "requests": requests})
    c.send(f, END)
    c.text("/v1/flows", {**head, "seq": 2, "complete_before": stamp(END)})
    c.wait("final_before", END)


def read(c, f, proxy, lines):
    """Replays a fleet, with some lines of box's log."""
    with open(c.folder + "/access.log", "w") as file:
        file.writelines(line + "\n" for line in lines)
    c.send_leases(f.events, f.start)
    c.send_flows([], f.start)
    c.show("import", "--format", proxy, "--address", f.ips["box"], file.name)
    c.replay(f, END)


def logged(c, callee, field):
    """Sums a field of web's edges to a service."""
    edges = c.ask("edges", END - 900, END, caller="web", callee=callee)["edges"]
    print(*edges, sep="\n")
    return sum(e.get(field, 0) for e in edges)


def forwarded(c):
    """The inner proxy logs web as the client, and its line ends in the window before the outer one's."""
    f = fleet()
    f.add("inner", "gateway")
    f.route("inner", 80, "db")
    replay(c, f, [request(f, AT + CONTROL - 0.001, "web", "inner", "db"), request(f, AT + CONTROL, "web", "box", "inner")])
    n = logged(c, "db", "requests")
    need(n, "the request counts")
    return n > 1 and "one request counts twice"


def nginx(f, t, status):
    return f'leasemap="{t:.3f} 0.001 {f.ips["web"]} {f.ips["box"]} 80 {status} pool {f.ips["db"]}:80 | {status} | - - - - *9"'


def stale_endpoint(c):
    """nginx calls db's address after that has gone to mail. In the control the log reaches back to db's last answer."""
    f = fleet()
    f.events += [release(AT - 20, f.ips["db"], "db-0"), acquire(AT - 10, f.ips["db"], "mail-0", "mail")]
    read(c, f, "nginx", [nginx(f, AT - 30, 200)] * CONTROL + [nginx(f, AT, 502)])
    return logged(c, "mail", "errors") > 0 and "the next tenant has the error"


def broken_reply(c):
    """db dies after its status. In the control the file also has nginx's error, as a container's does."""
    f = fleet()
    error = f'2027/01/01 00:00:00 [error] 8#8: *9 reset while reading upstream, client: {f.ips["web"]}, server: , upstream: "http://{f.ips["db"]}:80/"'
    read(c, f, "nginx", [error] * CONTROL + [nginx(f, AT, 200)])
    need(logged(c, "db", "requests"), "the request counts")
    return not logged(c, "db", "errors") and "a reply that broke off is good"


def traefik_page(c):
    """db has never given a good reply. In the control its service has the name of its router."""
    f = fleet()
    ends = {"ClientAddr": f.ips["web"] + ":40000", "ServiceAddr": f.ips["db"] + ":80", "RouterName": "db@file" if CONTROL else "shop@file"}
    reply = {"ServiceName": "db@file", "DownstreamStatus": 500, "OriginStatus": 500, "DownstreamContentSize": 80}
    read(c, f, "traefik", [json.dumps({"StartUTC": stamp(AT), "Duration": 1000, **ends, **reply})])
    return not logged(c, "db", "errors") and "the service's own error is Traefik's"


def hung_upload(c):
    """db hangs, and web gives up waiting for 100 Continue. In the control db has been silent for longer."""
    f = fleet()

    def haproxy(t, status, state):
        ends = f"{f.ips['web']} {f.ips['box']} 80 {status} {f.ips['db']} 80 db"
        return f'fe db/a 0/0/0/-1/500 {status} 0 - - {state} 1/1/0/0/0 0/0 leasemap="{t:.3f} 500 500 {ends}" "POST / HTTP/1.1"'

    read(c, f, "haproxy", [haproxy(AT - (30 if CONTROL else 1), 200, "----"), haproxy(AT, -1, "CD--")])
    return not logged(c, "db", "errors") and "a request that db never took is no error"


choose([forwarded, stale_endpoint, broken_reply, traefik_page, hung_upload])
