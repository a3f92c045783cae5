"""A cluster that has final windows gets failed calls, and all its clocks are set back 3 minutes. CONTROL=1 spares one. The command's own clock is right."""

from zrig import *


def test() -> str | bool:
    ns = cluster(*FAST)
    a, began = ns[0], time.time() - 900
    a.leases(None, *tenants(began))
    every(lambda n: (a.leases(time.time()), a.flows(n, t := time.time(), flow(t, CART, failed=True), watching_since=stamp(began))))
    a.final(window(), window() + 20)
    say("before, failing exits with", a.cli("failing", check=False).returncode)
    stopping.set()
    for n in ns:
        n.pause()
    time.sleep(0.2)
    for n in ns[1:] if CONTROL else ns:
        set_clocks(n.process.pid, -180)
    for n in ns:
        n.resume()
    time.sleep(15)
    failing, got = a.cli("failing", check=False), a.get("/v1/edges", since="5m")
    up = [line for line in a.http("/metrics/failing")[1]["text"].splitlines() if line.startswith("leasemap_failing_up")]
    say("failing exits with", failing.returncode, failing.text)
    say("over HTTP, stale:", got["stale"], "age:", round(time.time() - seconds(got["as_of"])), codes(got), up)
    return ("stale" not in failing.text or not got["stale"] or up[0].endswith("1")) and "an answer that ends minutes ago passes for fresh"


main(test)
