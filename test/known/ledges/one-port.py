"""A real nginx has the stock `error_page 500 502 503 504 /50x.html`, and serves cart and reports. cart's address passes to reports.
meant: cart has moved, and nginx knows it. reports is dead from its first call.
stale: cart is dead and nginx goes on calling it, while reports answers at another port.
unleased: as meant, but no source reports the new tenant, and cart is served at its other address.
CONTROL=1 has no error page."""

from box import *

STALE, UNLEASED = sys.argv[1] == "stale", sys.argv[1] == "unleased"


def play(w):
    w.start("--close-delay", "5s")
    backend = w.backend()
    page = (
        "" if CONTROL else f"error_page 500 502 503 504 /50x.html; location = /50x.html {{ root {os.path.dirname(write(w.folder + '/50x.html', 'sorry'))}; }}"
    )
    w.nginx(
        f"upstream cart {{ server {CART}:{BACK}; }} upstream reports {{ server {CART}:{BACK}; }} access_log {w.logs}/access.log leasemap;"
        f" server {{ listen {GATEWAY}:{FRONT}; {page} location / {{ proxy_pass http://cart; }} location /moved {{ proxy_pass http://{CART2}:{BACK}; }} location /reports {{ proxy_pass http://reports; }} }}"
    )
    w.agent("nginx", w.logs + "/access.log")
    w.call(100, 15)
    backend.shutdown(), backend.server_close()
    now = time.time()
    w.http(
        "/v1/leases",
        {
            "source": "scheduler",
            "events": [
                {"kind": "release", "time": stamp(now), "address": CART, "workload": "cart-" + CART},
                {"kind": "acquire", "time": stamp(now + 0.5), "address": CART, "workload": "reports-1", "service": "reports"},
            ][: 2 - UNLEASED],
        },
    )
    time.sleep(4)
    if STALE:
        w.backend(port=BACK)
        threading.Thread(target=lambda: w.call(150, 33, path="/reports"), daemon=True).start()
    if UNLEASED:
        w.backend(CART2)
        threading.Thread(target=lambda: w.call(150, 33, path="/moved"), daemon=True).start()
    paged = watch(w, 12, path="/" if STALE else "/reports")
    got = totals(w.final())
    w.saw = f"paged: {paged}; final requests and errors: {got}"
    if UNLEASED:
        return w.saw if "cart" in paged or got["cart"][1] else None
    return w.saw if ("reports" in paged or got["reports"][1] if STALE else paged != ["reports"]) else None


main(play)
