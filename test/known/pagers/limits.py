"""Verdicts at the limits of what flows show. The argument names the story, and CONTROL=1 leaves its trigger out.

Those that scripts.txt does not list pass: they show an answer that claims no more than is known.
"""

import http.server
import subprocess
import threading
import time

from rig import CONTROL, LEASEMAP, PORT, Fleet, choose, codes, every, need, past


def scraper_has_an_edge(c):
    """A proxy has a route for db's port, and a scraper reads its metrics. CONTROL: it is a gateway."""
    end = past(120)
    f = Fleet(end - 600)
    f.add("pool", "gateway" if CONTROL else "proxy")
    f.route("pool", 80, "db")
    for t in every(1, f.start, end):
        f.call(t, "web", "pool")
        f.call(t, "pool", "db")
    for t in every(15, f.start, end):
        f.call(t, "scraper", "pool", 9100)
    c.replay(f, end)
    edges = c.ask("edges", end - 300, end, caller="scraper", callee="db")["edges"]
    return any(e["confirmed"] for e in edges) and "the scraper has a confirmed edge to db"


def lookups_page(c):
    """A proxy refuses its callers, and looks its backend up once. Trigger: that is after 15 s, and not after a minute."""
    end = int(time.time())
    f, died = Fleet(end - 1500), end // 10 * 10 - 600
    f.add("box", "proxy")
    for t in every(1, f.start, end):
        f.call(t, "web", "box", failed=t >= died)
        if t < died:
            f.call(t, "box", "db")
    f.call(died + (60 if CONTROL else 15), "box", "dns", 53)
    c.replay(f, end)
    down = {o["service"] for o in c.ask("outages")["outages"]}
    return "dns" in down and "the healthy DNS server has an outage" or "box" not in down and "the proxy that refuses has none"


def shared_proxy(c):
    """A proxy refuses the calls for db, and goes on relaying those for search. Trigger: it has no routes."""
    end = past(120)
    f, died = Fleet(end - 1500), end - 200
    f.add("box", "proxy")
    for port, backend in enumerate(["db", "search"] if CONTROL else [], 1):
        f.route("box", port, backend)
    for t in every(1, f.start, end):
        f.call(t, "web", "box", 1, t >= died)
        f.call(t, "shop", "box", 2)
        for backend in ["search"] + ["db"] * (t < died):
            f.call(t, "box", backend)
    c.replay(f, end)
    c.show("callers", "search", end=end)
    return c.ask("edges", end - 300, end, caller="web", callee="search")["edges"] and "web has a failing edge to search, which it never meant to call"


def old_late_row(c):
    """A call through a proxy comes 26 hours late. Trigger: the proxy's backend changed later in that hour."""
    start = past(26 * 3600) // 3600 * 3600
    f = Fleet(start)
    f.add("box", "proxy")
    f.add("job")
    for t in every(5, start, start + 3600):
        f.call(t, "web", "box")
        f.call(t, "box", "db" if CONTROL or t < start + 1800 else "db2")
    c.replay(f, past(120))
    time.sleep(5)
    f.call(start + 100, "job", "box")
    c.text("/v1/flows", {"source": "straggler", "run": "r", "seq": 1, "last": True, "flows": f.flows})
    time.sleep(3)
    need(c.ask("edges", start, start + 3600, caller="job")["late"], "the call is late")
    c.show("callers", "db", start=start, end=start + 3600)
    return not c.ask("edges", start, start + 3600, callee="db")["late"] and "db has no late row for the job"


def stale_on_its_way(c):
    """The command gets a fresh answer. Trigger: that took 7 s on its way back."""

    class Slow(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = c.text(self.path).encode()
            time.sleep(0 if CONTROL or not self.path.startswith("/v1/edges") else 7)
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(body)

    end = int(time.time())
    f = Fleet(end - 600)
    for t in every(1, f.start, end):
        f.call(t, "web", "db")
    c.replay(f, end)
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 150), Slow).serve_forever, daemon=True).start()
    page = subprocess.run([LEASEMAP, "callers", "db", "--to", f"127.0.0.1:{PORT + 150}"], capture_output=True, text=True, timeout=60, check=False)
    print(page.stdout, page.stderr)
    return not CONTROL and "web" in page.stdout and "STALE" not in page.stdout and "an answer that is 7 s old is not marked stale"


def radius_stops(c):
    """web reaches app by a gateway with no route, and app calls db. Trigger: the gateway's pool has no flows in the range."""
    end = past(120)
    f = Fleet(end - 1200)
    f.add("gw", "gateway")
    for t in every(1, f.start, end):
        f.call(t, "web", "gw")
        f.call(t, "app", "db")
        if CONTROL or t < end - 400:
            f.call(t, "gw", "app")
    c.replay(f, end)
    app, db = ([d["service"] for d in c.ask("blast", end - 300, end, service=root, depth=depth)["doubtful"]] for root, depth in (("app", 1), ("db", 2)))
    need("web" in app, "web is a possible caller of app")
    return "web" not in db and "web is in app's radius, and not in db's"


def ingress_by_path(c):
    """An ingress with no route relays web's calls to db, which is down, and shop's to search."""
    end = past(120)
    f = Fleet(end - 900)
    f.add("gw", "gateway")
    for t in every(1, f.start, end):
        for caller, backend in (("web", "db"), ("shop", "search")):
            f.call(t, caller, "gw")
            f.call(t, "gw", backend, failed=backend == "db" and t >= end - 120)
    c.replay(f, end)
    a = c.ask("blast", end - 300, end, service="db")
    possible = {d["service"] for d in a["doubtful"] if d["certainty"] == "possible"}
    return (not a["total_ongoing"] or possible != {"web", "shop"}) and f"the radius is {a}"


def cascade(c):
    """db fails, and then 40 busier services. The list of all failures is cut."""
    end = past(120)
    f = Fleet(end - 400)
    for t in every(1, f.start, end):
        if t % 3 == 0:
            f.call(t, "app-0", "db", failed=t >= end - 150)
        for i in range(40):
            f.call(t, "web", f"app-{i}", failed=t >= end - 120)
    c.replay(f, end)
    cut, whole = (c.ask("edges", end - 300, end, callee="*", limit=limit) for limit in (20, 50))
    return (cut["total_ongoing"] != 41 or min(whole["failing"], key=lambda row: row["since"])["callee"] != "db") and "a count or a start is wrong"


def late_witness(c):
    """app's call is counted, and its machine masquerades it. Trigger: the callee's witness of it is late."""
    end = past(120)
    f = Fleet(end - 600)
    for caller in ("app", "machine", "machine"):
        f.call(end - 100, caller, "db")
    f.flows[1].update(kind="witness", translated=True)
    f.flows[2].update(kind="witness")
    late = [] if CONTROL else [f.flows.pop()]
    c.replay(f, end)
    if late:
        c.text("/v1/flows", {"source": "straggler", "run": "r", "seq": 1, "last": True, "flows": late})
        time.sleep(3)
    c.show("callers", "db", end=end)
    return c.ask("edges", end - 300, end, callee="db")["possible_callers"] and "the machine is a possible caller"


def region_cut_off(c):
    """Half of 40 probes have sent nothing for 30 s."""
    end = int(time.time())
    f = Fleet(end - 700)
    for i in range(40):
        for t in every(1, f.start, end - 30 * (i % 2)):
            f.call(t, "web", "db")
        c.send_flows(f.flows, end - 30 * (i % 2), f"probe-{i}")
        f.flows = []
    c.send_leases(f.events, end)
    c.wait("final_before", end // 10 * 10 - 60)
    c.show("callers", "db")
    a = c.ask("changes", callee="db")
    return ("sources_behind" not in codes(a) or a["total_changed"]) and f"the comparison is {a}"


def other_region(c):
    """Only a witness shows a call from a region that has a cluster of its own."""
    end = past(120)
    f = Fleet(end - 600)
    for t in every(1, f.start, end):
        f.call(t, "web", "db")
        f.call(t, "10.99.0.1", "db")
        f.flows[-1]["kind"] = "witness"
    c.replay(f, end)
    return "uncounted_calls" not in codes(c.ask("edges", end - 300, end, callee="db")) and "the caller is missing, with no warning"


choose(
    [
        scraper_has_an_edge,
        lookups_page,
        shared_proxy,
        old_late_row,
        stale_on_its_way,
        radius_stops,
        ingress_by_path,
        cascade,
        late_witness,
        region_cut_off,
        other_region,
    ]
)
