# promtool test rules deploy/prometheus/failing_test.yaml
rule_files: [failing.yaml]
tests:
  - name: only a root pages, with a link to a fixed range
    interval: 30s
    input_series:
      - { series: 'leasemap_failing_up{instance="a.example:7400"}', values: 0x30 }
      - { series: 'leasemap_failing_up{instance="b.example:7400"}', values: 1x10 0x30 }
      - { series: 'leasemap_failing_since_timestamp_seconds{service="shop/db",root="true",instance="b.example:7400"}', values: _x3 90x8 stale }
      - { series: 'leasemap_failing_since_timestamp_seconds{service="cart",root="false",instance="b.example:7400"}', values: _x3 90x8 stale }
      - { series: 'leasemap_failing_since_timestamp_seconds{service="blip",root="true",instance="b.example:7400"}', values: _x3 90 stale }
    alert_rule_test:
      - { eval_time: 3m, alertname: LeasemapRootFailing }
      - eval_time: 4m
        alertname: LeasemapRootFailing
        exp_alerts:
          - exp_labels: { severity: critical, service: shop/db }
            exp_annotations:
              summary: "Callers are failing to reach shop/db, and no failure further on explains it"
              map: "https://b.example:7400/?service=shop%2Fdb&from=1970-01-01T00:00:30Z&to=1970-01-01T00:04:00Z"
      - { eval_time: 10m, alertname: LeasemapFailingBlind }
      - eval_time: 17m
        alertname: LeasemapFailingBlind
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: No node has a fresh and whole answer about what is failing }
  - interval: 30s
    input_series:
      - { series: 'leasemap_failing_spared{job="leasemap-failing", instance="a", service="search"}', values: "1x20" }
    alert_rule_test:
      - { eval_time: 4m, alertname: LeasemapPerhapsFailing }
      - { eval_time: 6m, alertname: LeasemapRootFailing }
      - eval_time: 6m
        alertname: LeasemapPerhapsFailing
        exp_alerts:
          - exp_labels: { job: leasemap-failing, service: search, severity: warning }
            exp_annotations: { summary: "A middlebox reaches search only in part, which hurts its callers unless it tries again" }
  - name: a page has its team
    interval: 30s
    input_series:
      - { series: 'leasemap_failing_up{instance="a"}', values: 1x10 }
      - { series: 'leasemap_failing_since_timestamp_seconds{service="db",root="true",instance="a"}', values: 90x10 }
      - { series: 'leasemap_failing_service_info{service="db",team="data",tier="0",instance="a"}', values: 1x10 }
      - { series: 'leasemap_failing_service_info{service="db",team="data",tier="0",instance="b"}', values: 1x10 }
    alert_rule_test:
      - eval_time: 3m
        alertname: LeasemapRootFailing
        exp_alerts:
          - exp_labels: { severity: critical, service: db, team: data, tier: "0" }
            exp_annotations:
              summary: "Callers are failing to reach db, and no failure further on explains it"
              map: "https://a/?service=db&from=1970-01-01T00:00:30Z&to=1970-01-01T00:03:00Z"
