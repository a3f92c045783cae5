"""wilds-9: a real nginx, set up as ingress-nginx sets it up for mirror-target, whose mirror is dead. CONTROL=1: no mirror. Needs root and nginx."""

from rig import *

isolate()
FORMAT = (
    '$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent" $request_length $request_time '
    "[$proxy_upstream_name] [$proxy_alternative_upstream_name] $upstream_addr $upstream_response_length $upstream_response_time $upstream_status $request_id"
)


def test():
    backend("checkout")
    shadow = backend("shadow")
    paths = " ".join(f"{kind}_temp_path {DIR}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    spawn(
        "nginx",
        "-e",
        DIR + "/error.log",
        "-c",
        write(
            "nginx.conf",
            [
                f"""daemon off; user root; pid {DIR}/pid; events {{}}
        http {{ {paths} log_subrequest on; log_format info '{FORMAT}'; access_log {DIR}/access.log info;
          server {{ listen {HOSTS["ingress"]}:80; set $proxy_upstream_name "-";
            location = /_mirror {{ internal; proxy_pass http://{HOSTS["shadow"]}:8080; }}
            location / {{ {"" if CONTROL else "mirror /_mirror;"} set $proxy_upstream_name "shop-checkout-8080"; set $proxy_alternative_upstream_name "";
              proxy_pass http://{HOSTS["checkout"]}:8080; }} }} }}"""
            ],
        ),
    )
    listening(HOSTS["ingress"], 80)
    follow("nginx", DIR + "/access.log", flags=["--address", HOSTS["ingress"]])
    start, made = time.time(), 260
    for i in range(made):
        if i == 60:
            shadow.kill()
        if call("web") != 200:
            raise RuntimeError("the client saw a failure")
        time.sleep(0.25)
        watch()
    time.sleep(4)
    print(*open(DIR + "/access.log").readlines()[-2:], sep="", end="")
    victims = sorted({v["caller"] for o in outages(start).values() for v in o.get("victims") or []})
    edges = ask("edges", caller="web", **{"from": iso(start - 10)})["edges"]
    requests, errors = (sum(e.get(k, 0) for e in edges) for k in ("requests", "errors"))
    return (
        errors or requests > made,
        f"web made {made} requests and got {made} replies of 200; the map has {requests} with {errors} errors; victims: {victims}; paged: {sorted(paged)}",
    )


main(test)
