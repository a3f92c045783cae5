"""A service dies behind nginx, which sends callers to a status page with `error_page 502 URL`. A probe sees each failed relay.

Without the log reader the service pages. With it, the failures count as good requests, and nothing pages. CONTROL=1 has no reader.
The probe's flows are made from nginx's real calls: one from the caller, and one to the backend.
"""

import time

from rig import BACK, CART, CONTROL, FRONT, GATEWAY, WEB, main, need, read, stamp


def play(w):
    w.start("--close-delay", "5s", probe=False)
    route = {"kind": "route", "time": stamp(w.began), "service": "gateway", "port": FRONT, "backend": "cart", "backend_port": BACK}
    w.http("/v1/leases", {"source": "scheduler", "events": [route]})
    cart, log = w.backend(), w.logs + "/access.log"
    w.nginx(
        f"access_log {log} leasemap; server {{ listen {GATEWAY}:{FRONT}; location / {{ proxy_pass http://{CART}:{BACK}; }} error_page 502 http://status.example/; }}"
    )
    if not CONTROL:
        w.agent("nginx", log)
    for second in range(90):
        if second == 30:
            cart.shutdown()
            cart.server_close()
        w.calls.clear()
        w.call(20, 1)
        need(all(status == (200 if second < 30 else 302) for _, status in w.calls), "nginx answered otherwise")
        flows = [
            {"time": stamp(t), "src": f"{src}:{32768 + second * 20 + i}", "dst": dst, "failed": failed}
            for i, (t, status) in enumerate(w.calls)
            for src, dst, failed in ((WEB, f"{GATEWAY}:{FRONT}", False), (GATEWAY, f"{CART}:{BACK}", status == 302))
        ]
        w.http("/v1/flows", {"source": "probe", "run": "r", "seq": second + 1, "flows": flows, "complete_before": stamp(time.time())})
    time.sleep(1)
    print(read(log).splitlines()[-1])
    w.show("failing", "--since", "1m")
    w.show("callers", "cart", "--since", "40s")
    pages = sorted(o["service"] for o in w.ask("outages", w.began, time.time())["outages"] if o["pages"])
    edges = w.ask("edges", time.time() - 40, time.time(), callee="cart")["edges"]
    requests, errors = (sum(e.get(field, 0) for e in edges) for field in ("requests", "errors"))
    w.saw = f"cart has been dead for a minute; its last 40 s have {requests} requests and {errors} errors; what pages: {pages}"
    return w.saw if "cart" not in pages else None


main(play)
