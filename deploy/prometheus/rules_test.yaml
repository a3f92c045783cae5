# promtool test rules deploy/prometheus/rules_test.yaml
rule_files: [alerts.yaml, edges.yaml]
tests:
  - name: a new caller fires once, through the loss of a node and two hours of late leases
    interval: 1m
    input_series:
      - { series: 'leasemap_watch_since_timestamp_seconds{callee="db",instance="b"}', values: -9000x200 }
      - { series: 'leasemap_watch_final_before_timestamp_seconds{callee="db",instance="b"}', values: 0x119 7200+60x80 }
      - { series: 'leasemap_edge_first_seen_timestamp_seconds{callee="db",caller="old",instance="b"}', values: -10x200 }
      - { series: 'leasemap_edge_first_seen_timestamp_seconds{callee="db",caller="<new>",instance="a"}', values: _x120 600 stale }
      - { series: 'leasemap_edge_first_seen_timestamp_seconds{callee="db",caller="<new>",instance="b"}', values: _x120 600x80 }
      - { series: 'leasemap_edge_first_seen_timestamp_seconds{callee="db",caller="(unattributed)",instance="b"}', values: _x120 600x80 }
    alert_rule_test:
      - { eval_time: 119m, alertname: LeasemapNewCaller }
      - eval_time: 121m
        alertname: LeasemapNewCaller
        exp_alerts: &new
          - exp_labels: { severity: warning, caller: <new>, callee: db }
            exp_annotations: { summary: <new> is a new caller of db }
      - { eval_time: 130m, alertname: LeasemapNewCaller, exp_alerts: *new }
      - { eval_time: 136m, alertname: LeasemapNewCaller }

  - name: no caller is new in a new cluster
    interval: 1m
    input_series:
      - { series: 'leasemap_watch_since_timestamp_seconds{callee="db"}', values: 0x10 }
      - { series: 'leasemap_watch_final_before_timestamp_seconds{callee="db"}', values: 0+60x10 }
      - { series: 'leasemap_edge_first_seen_timestamp_seconds{callee="db",caller="cart"}', values: 10x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: LeasemapNewCaller }

  - name: failures fire by their share, and not when they are few or are corrected
    interval: 30s
    input_series:
      - { series: 'leasemap_edge_flows{callee="db",caller="cart",instance="a"}', values: 100x10 }
      - { series: 'leasemap_edge_flows{callee="db",caller="cart",instance="b"}', values: 100x10 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="cart",instance="a"}', values: 40x10 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="cart",instance="b"}', values: 40x10 }
      - { series: 'leasemap_edge_flows{callee="db",caller="rare"}', values: 4x10 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="rare"}', values: 4x10 }
      - { series: 'leasemap_edge_flows{callee="db",caller="busy"}', values: 1000x10 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="busy"}', values: 49x10 }
      - { series: 'leasemap_edge_flows{callee="db",caller="previous-tenant"}', values: 100x10 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="previous-tenant"}', values: 50x3 0x6 }
    alert_rule_test:
      - eval_time: 2m
        alertname: LeasemapCallersFailing
        exp_alerts:
          - exp_labels: { severity: critical, caller: cart, callee: db }
            exp_annotations: { summary: 40% of the flows from cart to db fail }

  - name: a watch is blind only if no node can answer, or the name is unknown
    interval: 1m
    input_series:
      - { series: 'leasemap_watch_up{callee="db",instance="a"}', values: 0x15 }
      - { series: 'leasemap_watch_up{callee="db",instance="b"}', values: 1x15 }
      - { series: 'leasemap_watch_known{callee="db",instance="b"}', values: 1x15 }
      - { series: 'leasemap_watch_up{callee="bd",instance="b"}', values: 1x15 }
      - { series: 'leasemap_watch_known{callee="bd",instance="b"}', values: 0x15 }
      - { series: 'up{job="leasemap-edges"}', values: 0x15 }
    alert_rule_test:
      - eval_time: 11m
        alertname: LeasemapWatchBlind
        exp_alerts:
          - exp_labels: { severity: warning, callee: bd }
            exp_annotations: { summary: No node reports the callers of bd }
          - exp_labels: { severity: warning, job: leasemap-edges }
            exp_annotations: { summary: No node reports the callers of the watched services }

  - name: an expired certificate still fires once it can't be scraped, and a renewed one does not
    interval: 1m
    input_series:
      - { series: 'leasemap_certificate_expiry_timestamp_seconds{instance="expired"}', values: 120 120 stale }
      - { series: 'leasemap_certificate_expiry_timestamp_seconds{instance="renewed"}', values: 120 9000000x20 }
      - { series: 'leasemap_certificate_expiry_timestamp_seconds{instance="soon"}', values: 865200x20 }
      - { series: 'leasemap_credentials_reload_failed{instance="soon"}', values: 1x20 }
    alert_rule_test:
      - eval_time: 20m
        alertname: LeasemapCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: critical, instance: expired }
            exp_annotations: { summary: "The certificate of expired expires within 3 days, or has expired" }
          - exp_labels: { severity: warning, instance: soon }
            exp_annotations: { summary: The certificate of soon expires in 10d 0h 0m 0s }
      - eval_time: 20m
        alertname: LeasemapCredentialsNotReloaded
        exp_alerts:
          - exp_labels: { severity: warning, instance: soon }
            exp_annotations: { summary: "soon can't use its credential files, and would not start with them" }
