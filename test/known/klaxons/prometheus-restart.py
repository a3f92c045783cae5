"""After a restart of Prometheus, nothing pages for up to 5 minutes if any service's outage has another id than before.

A bot fails at search now and then, which is only a warning. Prometheus is restarted between two of those outages. Then checkout dies.
CONTROL=1: Prometheus is restarted in the same way, and search has only the first outage.
"""

import json
import time

from rig import *


def play():
    c = Cluster()
    zero = int(time.time()) // 10 * 10 + 20
    f = Fleet(zero - 10 * MINUTE)
    f.calls("bot", "search", 1, during((zero - 60, zero), *([] if CONTROL else [(zero + 30, zero + HOUR)])))
    f.calls("web", "search", 100)
    f.calls("web", "checkout", 30, during((zero + 50, zero + HOUR)))
    c.replay(f, int(time.time()))
    c.live(f)
    c.watch()
    time.sleep(max(6, zero + 15 - time.time()))
    need(c.promql('leasemap_failing_service_info{service="search"}'), "Prometheus has not seen the first outage")
    c.prometheus.terminate(), c.prometheus.wait()
    time.sleep(max(0, zero + 35 - time.time()))
    c.watch()
    while (t := int(time.time() - zero - 50)) < 120:
        if "LeasemapRootFailing:checkout" in c.alerts():
            print(f"checkout pages after {t} s")
            return f"the page came after {t} s" if t > 70 else None
        time.sleep(1)
    need(c.scrape() == (True, {"checkout"}), "the cluster does not say that checkout pages")
    for group in json.loads(c.text("/api/v1/rules", node=9))["data"]["groups"]:
        for rule in group["rules"]:
            if rule.get("lastError"):
                print(rule["name"], "fails:", rule["lastError"])
    return "checkout has been dead for 120 s and /metrics/failing says so, but the shipped rules do not page"


main(play)
