# promtool test rules deploy/prometheus/failing_test.yaml
rule_files: [failing.yaml]
evaluation_interval: 5s
tests:
  - name: only a root pages, at once and once, until a whole answer lacks it
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 0x60 }
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="b"}', values: 1x60 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="shop/db",root="true",severity="critical"}', values: _x4 10x56 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="shop/db",team="data",tier="0",outage="one"}', values: _x4 1x56 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="b",service="shop/db",root="true",severity="critical"}', values: _x4 10x8 stale }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="b",service="shop/db",team="data",tier="0",outage="one"}', values: _x4 1x8 stale }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="b",service="cart",root="false",severity="critical"}', values: _x4 10x56 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="b",service="cart",outage="two"}', values: _x4 1x56 }
    alert_rule_test:
      - { eval_time: 15s, alertname: LeasemapRootFailing }
      - eval_time: 20s
        alertname: LeasemapRootFailing
        exp_alerts: &db
          - exp_labels: { job: leasemap-failing, severity: critical, service: shop/db, team: data, tier: "0" }
            exp_annotations:
              summary: "Calls to shop/db are failing, and no other outage explains it"
              regions: ""
              map: "https://b/?outage=one&service=shop%2Fdb"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#an-outage-pages
      - { eval_time: 85s, alertname: LeasemapRootFailing, exp_alerts: *db }
      - { eval_time: 95s, alertname: LeasemapRootFailing }

  - name: an outage that spreads, changes its id or passes to another team is still one alert
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 1x60 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="db",root="true",severity="critical"}', values: 10x60 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="db",team="data",regions="west",outage="one"}', values: 1x5 stale }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="db",team="storage",regions="east,west",outage="two"}', values: _x6 1x54 }
    alert_rule_test:
      - eval_time: 25s
        alertname: LeasemapRootFailing
        exp_alerts:
          - exp_labels: { job: leasemap-failing, severity: critical, service: db, team: data }
            exp_annotations:
              summary: "Calls to db are failing in west, and no other outage explains it"
              regions: "west"
              map: "https://a/?outage=one&service=db"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#an-outage-pages
      - eval_time: 30s
        alertname: LeasemapRootFailing
        exp_alerts: &spread
          - exp_labels: { job: leasemap-failing, severity: critical, service: db, team: data }
            exp_annotations:
              summary: "Calls to db are failing in east,west, and no other outage explains it"
              regions: "east,west"
              map: "https://a/?outage=two&service=db"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#an-outage-pages
      - { eval_time: 4m, alertname: LeasemapRootFailing, exp_alerts: *spread }

  - name: ten minutes of partial answers and ten with no node resolve nothing
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 1x5 0x119 stale _x119 1x20 }
      - { series: 'up{job="leasemap-failing",instance="a"}', values: 1x125 0x119 1x20 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="db",root="true",severity="critical"}', values: 10x5 stale }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="db",outage="one"}', values: 1x5 stale }
    alert_rule_test:
      - eval_time: 10m
        alertname: LeasemapRootFailing
        exp_alerts: &held
          - exp_labels: { job: leasemap-failing, severity: critical, service: db }
            exp_annotations:
              summary: "Calls to db are failing, and no other outage explains it"
              regions: ""
              map: "https://a/?outage=one&service=db"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#an-outage-pages
      - { eval_time: 20m, alertname: LeasemapRootFailing, exp_alerts: *held }
      - { eval_time: 22m, alertname: LeasemapRootFailing }
      - { eval_time: 2m, alertname: LeasemapFailingBlind }
      - eval_time: 3m
        alertname: LeasemapFailingBlind
        exp_alerts: &blind
          - exp_labels: { job: leasemap-failing, severity: critical }
            exp_annotations:
              summary: "No node has a fresh and whole answer about what is failing"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#alerts

  - name: it is a page if service discovery drops every node
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 1x5 stale }
      - { series: 'up{job="leasemap-failing",instance="a"}', values: 1x5 stale }
    alert_rule_test:
      - { eval_time: 2m, alertname: LeasemapFailingBlind }
      - { eval_time: 3m, alertname: LeasemapFailingBlind, exp_alerts: *blind }

  - name: the series that a restart of Prometheus leaves stop no page
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 1x40 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="search",outage="before"}', values: 1x3 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="search",outage="after"}', values: _x8 1x30 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="db",root="true",severity="critical"}', values: _x12 10x26 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="db",outage="one"}', values: _x12 1x26 }
    alert_rule_test:
      - { eval_time: 70s, alertname: LeasemapRootFailing, exp_alerts: *held }

  - name: an outage pages while a region is lost
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 0x20 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="db",root="true",severity="critical"}', values: 10x20 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="db",regions="east",outage="one"}', values: 1x20 }
    alert_rule_test:
      - eval_time: 5s
        alertname: LeasemapRootFailing
        exp_alerts:
          - exp_labels: { job: leasemap-failing, severity: critical, service: db }
            exp_annotations:
              summary: "Calls to db are failing in east, and no other outage explains it"
              regions: "east"
              map: "https://a/?outage=one&service=db"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#an-outage-pages

  - name: a small outage warns, unless it is expected
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 1x80 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="catalog",root="false",severity="warning"}', values: 10x80 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="tracing",root="false",severity="warning"}', values: 10x80 }
      - { series: 'leasemap_failing_expected{job="leasemap-failing",instance="a",service="tracing"}', values: 1x80 }
    alert_rule_test:
      - { eval_time: 4m, alertname: LeasemapSomeCallsFailing }
      - { eval_time: 6m, alertname: LeasemapRootFailing }
      - eval_time: 6m
        alertname: LeasemapSomeCallsFailing
        exp_alerts:
          - exp_labels: { job: leasemap-failing, severity: warning, service: catalog }
            exp_annotations:
              summary: "Some calls to catalog have been failing for 5 minutes, too few for a page"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#alerts

  - name: a zone is one alert, whichever services fail in it
    interval: 5s
    input_series:
      - { series: 'leasemap_failing_up{job="leasemap-failing",instance="a"}', values: 1x60 }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="db",root="false",severity="critical"}', values: 10x5 stale }
      - { series: 'leasemap_failing_since_timestamp_seconds{job="leasemap-failing",instance="a",service="(zone b)",root="true",severity="critical"}', values: 10x60 }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="(zone b)",outage="one",cause="These fail there: db, web."}', values: 1x5 stale }
      - { series: 'leasemap_failing_service_info{job="leasemap-failing",instance="a",service="(zone b)",outage="two",cause="These fail there: web."}', values: _x6 1x54 }
    promql_expr_test:
      - { expr: 'count(count_over_time(ALERTS{alertname!="LeasemapFailingBlind"}[2m]))', eval_time: 2m, exp_samples: [{ labels: "{}", value: 1 }] }
    alert_rule_test:
      - eval_time: 1m
        alertname: LeasemapRootFailing
        exp_alerts:
          - exp_labels: { job: leasemap-failing, severity: critical, service: (zone b) }
            exp_annotations:
              summary: "Calls to (zone b) are failing, and no other outage explains it. These fail there: web."
              regions: ""
              map: "https://a/?outage=two&service=%28zone+b%29"
              runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#an-outage-pages
