"""Outages whose verdict claims more than their calls show. The argument names the story."""

from rig import Fleet, acquire, choose, every, need, past, unix

END = past(120)


def calls(f, caller, callee, times, fails=lambda t: False, port=80):
    for t in times:
        f.call(t, caller, callee, port, fails(t))


def outages(c, end=END):
    found = c.ask("outages", end - 300, end)["outages"]
    print(*found, sep="\n")
    return found


def pages(c, end=END):
    return sorted({o.get("pages_as", o["service"]) for o in outages(c, end) if o["pages"]})


def workloads(f, n, nodes, zones="aaa"):
    """Leases one address for each node to the n'th service."""
    ips = [f"10.2.{n}.{i + 1}" for i in range(len(nodes))]
    f.events += [{**acquire(f.start, ip, ip, f"svc-{n}"), "node": node, "zone": zone} for ip, node, zone in zip(ips, nodes, zones)]
    return ips


def dropped_port(c):
    """db stops serving its metrics, and is still scraped. Its real caller is served."""
    f = Fleet(END - 1200)
    calls(f, "web", "db", every(1, f.start, END))
    calls(f, "scraper", "db", every(5, f.start, END), lambda t: t >= END - 600, 9100)
    c.replay(f, END)
    return [f"{name} pages" for name in pages(c)]


def backed_off(c, tries=0, failures=3, blocked=END - 235):
    """cart makes half of db's calls, and is blocked halfway through a window. After a few failures it stops for good."""
    f = Fleet(END - 600)
    calls(f, "web", "db", every(0.02, f.start, END))
    calls(f, "cart", "db", [*every(0.02, f.start, blocked + 0.02 * failures), *(every(tries, blocked + tries, END) if tries else [])], lambda t: t >= blocked)
    c.replay(f, END)
    return ["db does not page"] * (pages(c) != ["db"])


def tries_again(c):
    """The same, but after 30 failures it tries once in 5 s."""
    return backed_off(c, 5, 30)


def tries_from_edge(c):
    """As tries-again, but it is blocked as a window begins."""
    return backed_off(c, 5, 30, END - 240)


def gives_up(c):
    """The same, but it stops after 30 failures."""
    return backed_off(c, 0, 30)


def first_of_place(c):
    """A machine is lost. One of its services has calls 20 s before the other does."""
    f, lost, seen = Fleet(END - 600), END - 120, []
    ips = [workloads(f, n, ["lost", f"own-{n}"]) for n in range(2)]
    for start, end in (f.start, lost + 20), (lost + 20, END):
        for n, (dead, alive) in enumerate(ips):
            times = [t for t in every(0.2, start, end) if n == 0 or not lost <= t < lost + 20]
            calls(f, "web", dead, times, lambda t: t >= lost)
            calls(f, "web", alive, times)
        c.replay(f, end)
        seen += pages(c, end)
    return [f"the pages are {seen}"] * (seen != ["(node lost)"])


def even_skew(c):
    """Every workload of a service that never failed now fails a seventh of its calls. Zone b gets 19 in 20."""
    f = Fleet(END - 600)
    rare, busy = workloads(f, 0, ["n1", "n2"], "ab")
    for i, t in enumerate(every(0.1, f.start, END)):
        f.call(t, "web", busy if i % 20 else rare, failed=t >= END - 240 and i % 7 == 0)
    c.replay(f, END)
    return [f"it shares {o['shared']}" for o in outages(c) if "shared" in o]


def lull(c):
    """A tenth of the calls fail, but none in the outage's second and third minutes by chance, and only two in its first."""
    f, since = Fleet(END - 1800), END - 900
    calls(f, "web", "db", every(1, f.start, END), lambda t: t in (since, since + 30) or t >= since + 180 and t % 10 == 0)
    c.replay(f, END)
    (found,) = c.ask("failing", END - 300, END)["services"]
    late = unix(found["since"]) - since
    return [f"it is dated {late} s late"] * (late > 20 and not found.get("or_earlier"))


def port_strays(c):
    """The outer of two gateways fails at one port of the inner, and has three failures of six at another."""
    f = Fleet(END - 1200)
    f.add("outer", "gateway")
    f.add("inner", "gateway")
    for port, caller, backend, period, failed in (1, "web", "db", 1, every(1, END - 600, END)), (2, "shop", "search", 10, [END - 50, END - 30, END - 10]):
        f.route("outer", port, "inner", port)
        f.route("inner", port, backend)
        times = every(period, f.start, END)
        calls(f, caller, "outer", times, port=port)
        calls(f, "outer", "inner", times, set(failed).__contains__, port)
        calls(f, "inner", backend, set(times) - set(failed))
    c.replay(f, END)
    rows = c.ask("edges", END - 60, END)["failing"]
    print(*rows, sep="\n")
    need(any(row["ongoing"] for row in rows), "the first port has an outage")
    return ["no row has shop's failures"] * (not any("shop" in row.get("behind", []) for row in rows))


choose([dropped_port, backed_off, tries_again, tries_from_edge, gives_up, first_of_place, even_skew, lull, port_strays])
