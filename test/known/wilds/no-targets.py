"""wilds-8: all nodes stop, and service discovery drops them, as Kubernetes does with pods that are deleted or pending.
CONTROL=1: they stop, and stay listed. Needs prometheus, and $SRC for the rules."""

from rig import *


def prometheus(path):
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT + 200}/api/v1/{path}", timeout=10) as r:
        return json.load(r)["data"]


def test():
    up()
    targets = write("targets.json", [[{"targets": [f"127.0.0.1:{PORT + i}" for i in range(3)]}]])
    jobs = [
        dict(job_name=name, metrics_path=path, file_sd_configs=[dict(files=[targets], refresh_interval="2s")])
        for name, path in (("leasemap", "/metrics"), ("leasemap-failing", "/metrics/failing"))
    ]
    config = write(
        "prometheus.yml",
        [
            {
                "global": dict(scrape_interval="5s", evaluation_interval="5s"),
                "scrape_configs": jobs,
                "rule_files": [f"{os.environ['SRC']}/deploy/prometheus/{name}.yaml" for name in ("alerts", "failing")],
            }
        ],
    )
    spawn("prometheus", "--config.file", config, "--storage.tsdb.path", DIR + "/tsdb", "--web.listen-address", f"127.0.0.1:{PORT + 200}")
    listening("127.0.0.1", PORT + 200)
    time.sleep(20)
    if len(prometheus("query?query=leasemap_failing_up")["result"]) != 3:
        raise RuntimeError("the nodes were not scraped")
    leasemap("down", "--dir", started.pop())
    if not CONTROL:
        write("targets.json", [[]])
    time.sleep(45)
    alerts = sorted({a["labels"]["alertname"] for a in prometheus("alerts")["alerts"]})
    if not alerts:  # A rule may look back over some minutes, so ask each what it will find 11 minutes from now.
        rules = [r for g in prometheus("rules?type=alert")["groups"] for r in g["rules"]]
        alerts = [r["name"] for r in rules if prometheus("query?" + urllib.parse.urlencode(dict(query=r["query"], time=time.time() + 660)))["result"]]
    return not alerts, f"the whole map has gone; the alerts that are pending, or will be in 11 minutes: {alerts}"


main(test)
