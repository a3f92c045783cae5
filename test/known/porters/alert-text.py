"""porters-7: if a service's name has U+FFFD, its page has template errors in place of its summary and link. Needs prometheus on PATH."""

import urllib.request

import rig
from rig import *


def test():
    c, name = Cluster("c", PORT).init(), "caf\u00e9" if CONTROL else "caf\ufffd"
    try:
        live = Live(c, [acquire("10.0.0.1", "web"), acquire("10.0.0.2", name)], [("10.0.0.1", "10.0.0.2:80", 20, False)])
    except RuntimeError as e:
        if ": 400 " in str(e):
            return False, "the name is refused"
        raise
    job = dict(
        job_name="leasemap-failing",
        metrics_path="/metrics/failing",
        scrape_interval="5s",
        scheme="https",
        tls_config=dict(ca_file=c.creds + "/ca.pem"),
        authorization=dict(credentials_file=c.token_file("read")),
        static_configs=[dict(targets=c.to.split(","))],
    )
    with open(rig.folder + "/p.yml", "w") as f:
        json.dump(dict(rule_files=[os.environ["SRC"] + "/deploy/prometheus/failing.yaml"], scrape_configs=[job]), f)
    procs.append(
        subprocess.Popen(
            [
                "prometheus",
                "--config.file",
                rig.folder + "/p.yml",
                "--storage.tsdb.path",
                rig.folder + "/tsdb",
                "--web.listen-address",
                f"127.0.0.1:{PORT + 300}",
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    time.sleep(40)
    live.calls = [("10.0.0.1", "10.0.0.2:80", 20, True)]
    alerts = lambda: [
        a
        for a in json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT + 300}/api/v1/alerts"))["data"]["alerts"]
        if a["labels"]["alertname"] == "LeasemapRootFailing"
    ]
    until("the page", alerts, 100)
    time.sleep(6)
    texts = alerts()[0]["annotations"]
    return "error expanding" in str(texts), f"the summary is {texts['summary'][:60]!r}, and the link {texts['map'][:60]!r}"


main(test)
