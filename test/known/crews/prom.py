"""A real Prometheus on PORT+190, with the shipped rules unchanged."""

import json
import os
import urllib.parse
import urllib.request

import rig


def start(c, nodes, callees=(), every="15s"):
    job = {"static_configs": [{"targets": [c.addr(i) for i in nodes]}]}
    jobs = [{"job_name": "leasemap", **job}]
    if callees:
        jobs.append({"job_name": "leasemap-edges", "metrics_path": "/metrics/edges", "params": {"callee": list(callees)}, **job})
    rules = [os.path.join(os.environ["SRC"], "deploy/prometheus", f) for f in ("alerts.yaml", "edges.yaml")]
    config = {"global": {"scrape_interval": every, "evaluation_interval": every}, "rule_files": rules, "scrape_configs": jobs}
    rig.spawn("prometheus.log", "prometheus", "--config.file", rig.write("prometheus.yaml", json.dumps(config)),
              "--storage.tsdb.path", rig.path("tsdb"), "--web.listen-address", f"127.0.0.1:{rig.PORT + 190}")  # fmt: skip
    rig.until("Prometheus", lambda: query("up"))


def query(text):
    url = f"http://127.0.0.1:{rig.PORT + 190}/api/v1/query?" + urllib.parse.urlencode({"query": text})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as answer:
        return json.load(answer)["data"]["result"]


def alerts():
    return sorted({(r["metric"]["alertname"], r["metric"]["alertstate"]) for r in query("ALERTS")})
