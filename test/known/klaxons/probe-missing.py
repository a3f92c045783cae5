"""What a page does when the probe that showed its outage is missing. Usage: probe-missing.py stops|passed-over|lags|retired

All of cart's calls to checkout fail, which is half of checkout's calls. web's get through, and another probe reports those.
stops: cart's probe dies. lags: it runs 45 s behind from the start. CONTROL=1: it reports promptly.
passed-over: as stops, with `silence` at 10s, which shows what happens by default after 5 minutes.
retired: cart is the only caller, and its probe dies and is retired, as the runbook says. CONTROL=1: it is the fleet's only probe.
"""

import sys
import time

from rig import *

CASE, PAGE = sys.argv[1], "LeasemapRootFailing:checkout"


def play():
    c = Cluster(*(["--silence", "10s"] if CASE == "passed-over" else []))
    c.watch()
    zero = int(time.time()) // 10 * 10 + 10
    f = Fleet(zero - 10 * MINUTE)
    f.calls("cart", "checkout", 100, during((zero if CASE == "lags" else zero - 5 * MINUTE, zero + HOUR)), probe="probe-cart")
    if CASE != "retired" or not CONTROL:
        f.calls("web", "search" if CASE == "retired" else "checkout", 100, probe="probe-web")
    lag, dies = 45 if CASE == "lags" and not CONTROL else 0, CASE == "retired" or CASE != "lags" and not CONTROL
    for probe in f.probes():
        c.send_flows(f, f.start + 1, probe)
    for probe in f.probes():
        c.send_flows(f, int(time.time()) - lag, probe)
    c.send_leases(f, int(time.time()) - 2)
    c.live(f, running=lambda name, t: not dies or name != "probe-cart" or t < zero + 20, delay=lambda name, t: lag * (name == "probe-cart"))
    last, fired, retired = None, [], False
    while (t := int(time.time() - zero)) < (150 if CASE == "retired" else 130):
        if CASE == "retired" and t >= 40 and not retired:
            retired = c.show("sources", "retire", "probe-cart", "--kind", "flows")[0] == 0
        found, pages = c.outages(service="checkout"), PAGE in c.alerts()
        if (now := [(o["severity"], o["pages"], "unwatched_since" in o, "until" in o) for o in found] + [pages]) != last:
            print(f"{t:4d} s  firing={pages} failing_up={c.scrape()[0]}", [brief(o, zero) for o in found])
        last = now
        fired += [t] * pages
        if CASE in ("stops", "passed-over") and fired and not pages:
            return f"the probe died at 20 s, and the page resolved at {t} s though no call of cart got through"
        time.sleep(1)
    if CASE == "lags" and not fired:
        return "half of checkout's calls failed for 130 s, the cluster had those of the first 85 s, and nothing paged"
    need(fired, "checkout never paged")
    if CASE == "retired" and pages:
        need(retired, "the probe was not retired")
        return "110 s after its only probe was retired, the outage still goes on and pages"


main(play)
