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

  - name: only a lease source that is passed over is named, and once
    interval: 1m
    input_series:
      - { series: 'leasemap_lease_source_passed_over{job="leasemap",instance="a",source="east-a"}', values: 0x2 1x5 stale }
      - { series: 'leasemap_lease_source_passed_over{job="leasemap",instance="b",source="east-a"}', values: 0x2 1x5 stale }
      - { series: 'leasemap_lease_source_passed_over{job="leasemap",instance="a",source="east-b"}', values: 0x10 }
    alert_rule_test:
      - eval_time: 5m
        alertname: LeasemapLeaseSourcePassedOver
        exp_alerts:
          - exp_labels: { severity: warning, job: leasemap, source: east-a }
            exp_annotations: { summary: "The lease source east-a is passed over, so flows in its scope are parked" }
      - { eval_time: 10m, alertname: LeasemapLeaseSourcePassedOver }

  - name: a cluster whose clock stands still is behind
    interval: 1m
    input_series:
      - { series: 'leasemap_clock_timestamp_seconds{job="leasemap",instance="a"}', values: 0+60x3 180x5 }
    alert_rule_test:
      - { eval_time: 3m, alertname: LeasemapClockBehind }
      - eval_time: 7m
        alertname: LeasemapClockBehind
        exp_alerts:
          - exp_labels: { severity: critical, job: leasemap, instance: a }
            exp_annotations: { summary: "The cluster's clock at a is behind Prometheus's, so old answers may pass for fresh" }

  - name: parked flows warn before they use up their budget, and their failures name the source
    interval: 1m
    input_series:
      - { series: 'leasemap_park_budget_lasts_seconds{job="leasemap",instance="a"}', values: 36000x3 7200x5 }
      - { series: 'leasemap_parked_failing_flows{job="leasemap",instance="a",callee="db",source="east-a"}', values: 40x8 }
    alert_rule_test:
      - { eval_time: 3m, alertname: LeasemapParkBudgetLow }
      - eval_time: 7m
        alertname: LeasemapParkBudgetLow
        exp_alerts:
          - exp_labels: { severity: critical, job: leasemap }
            exp_annotations: { summary: "A lease source is passed over, and its parked flows will use up park-budget in 2h 0m 0s" }
      - eval_time: 3m
        alertname: LeasemapParkedCallsFailing
        exp_alerts:
          - exp_labels: { severity: warning, job: leasemap, callee: db, source: east-a }
            exp_annotations: { summary: "Calls to db fail on paths that are in doubt while lease source east-a is passed over" }

  - name: no caller is new in a new cluster
    interval: 1m
    input_series:
      - { series: 'leasemap_watch_since_timestamp_seconds{callee="db"}', values: 0x10 }
      - { series: 'leasemap_watch_final_before_timestamp_seconds{callee="db"}', values: 0+60x10 }
      - { series: 'leasemap_edge_first_seen_timestamp_seconds{callee="db",caller="cart"}', values: 10x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: LeasemapNewCaller }

  - name: failures fire while they go on, and not when they are few, over or corrected
    interval: 30s
    input_series:
      - { series: 'leasemap_edge_failing_ratio{callee="db",caller="cart",instance="a"}', values: 0.4x10 }
      - { series: 'leasemap_edge_failing_ratio{callee="db",caller="cart",instance="b"}', values: 0.4x2 stale }
      - { series: 'leasemap_edge_flows{callee="db",caller="rare"}', values: 4x10 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="rare"}', values: 4x10 }
      - { series: 'leasemap_edge_failing_ratio{callee="db",caller="cron"}', values: 1x10 }
      - { series: 'leasemap_edge_flows{callee="db",caller="recovered"}', values: 1000x10 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="recovered"}', values: 500x10 }
      - { series: 'leasemap_edge_failing_ratio{callee="db",caller="previous-tenant"}', values: 0.5x3 stale }
      - { series: 'leasemap_edge_hit{callee="db",caller="web",behind="cart"}', values: 1x10 }
    alert_rule_test:
      - eval_time: 2m
        alertname: LeasemapCallersFailing
        exp_alerts:
          - exp_labels: { severity: warning, caller: cart, callee: db }
            exp_annotations: { summary: 40% of the flows from cart to db fail }
          - exp_labels: { severity: warning, caller: cron, callee: db }
            exp_annotations: { summary: 100% of the flows from cron to db fail }
      - eval_time: 2m
        alertname: LeasemapCallersHit
        exp_alerts:
          - exp_labels: { severity: warning, caller: web, callee: db, behind: cart }
            exp_annotations: { summary: "web calls db through cart, which is failing" }

  - name: an unconfirmed caller's outage in a lease stall has an alert of its own
    interval: 30s
    input_series:
      - { series: 'leasemap_edge_failing_ratio{callee="db",caller="new",unconfirmed="true"}', values: 1x10 }
    alert_rule_test:
      - { eval_time: 3m, alertname: LeasemapCallersFailing }
      - eval_time: 3m
        alertname: LeasemapUnconfirmedCallersFailing
        exp_alerts:
          - exp_labels: { severity: warning, caller: new, callee: db }
            exp_annotations: { summary: "Flows from new to db fail. Leases are behind, so either may be a previous tenant" }

  - name: calls that a gateway no longer relays warn, and a name whose calls are counted elsewhere is blind
    interval: 1m
    input_series:
      - { series: 'leasemap_edge_unrelayed{callee="db",caller="web",behind="gw"}', values: 1x15 }
      - { series: 'leasemap_watch_counted_elsewhere{callee="db"}', values: 0x15 }
      - { series: 'leasemap_watch_counted_elsewhere{callee="host-network"}', values: 1x15 }
    alert_rule_test:
      - eval_time: 1m
        alertname: LeasemapCallsNotRelayed
        exp_alerts:
          - exp_labels: { severity: warning, callee: db, behind: gw }
            exp_annotations: { summary: "Calls for db go into gw, and none comes out" }
      - eval_time: 11m
        alertname: LeasemapWatchBlind
        exp_alerts:
          - exp_labels: { severity: warning, callee: host-network }
            exp_annotations: { summary: No node reports the callers of host-network }

  - name: a node's calls that are not relayed are told after a long spell
    interval: 1m
    input_series:
      - { series: 'leasemap_edge_unrelayed{callee="db",caller="node:n1",behind="gw"}', values: 1x15 }
    alert_rule_test:
      - { eval_time: 9m, alertname: LeasemapNodeCallsFailing }
      - { eval_time: 11m, alertname: LeasemapCallsNotRelayed }
      - eval_time: 11m
        alertname: LeasemapNodeCallsFailing
        exp_alerts:
          - exp_labels: { severity: warning, caller: "node:n1", callee: db }
            exp_annotations: { summary: "100% of the flows from node:n1 to db fail" }

  - name: pods that are slow to listen page nobody, however long their rollout takes
    interval: 30s
    input_series:
      - { series: 'leasemap_edge_failing_ratio{callee="db",caller="node:one-pod"}', values: 1 1 0.5 stale }
      - { series: 'leasemap_edge_flows{callee="db",caller="node:one-pod"}', values: 30x30 }
      - { series: 'leasemap_edge_failed_flows{callee="db",caller="node:one-pod"}', values: 6x10 0x20 }
      - { series: 'leasemap_edge_failing_ratio{callee="db",caller="east/node:many-pods"}', values: 0.5x30 }
    alert_rule_test:
      - { eval_time: 3m, alertname: LeasemapCallersFailing }
      - { eval_time: 3m, alertname: LeasemapNodeCallsFailing }
      - { eval_time: 11m, alertname: LeasemapCallersFailing }
      - eval_time: 11m
        alertname: LeasemapNodeCallsFailing
        exp_alerts:
          - exp_labels: { severity: warning, caller: "east/node:many-pods", callee: db }
            exp_annotations: { summary: "50% of the flows from east/node:many-pods to db fail" }

  - name: each notice that can hide or misname a caller fires, and ends
    interval: 1m
    input_series:
      - { series: 'leasemap_warning{code="probe_blind"}', values: 0 1x19 0x5 }
      - { series: 'leasemap_warning{code="flows_lost"}', values: 0 1x19 0x5 }
      - { series: 'leasemap_warning{code="lease_too_late"}', values: 0 1x2 0x22 }
      - { series: 'leasemap_warning{code="conflicting_leases"}', values: 0 1x2 0x22 }
    alert_rule_test:
      - { eval_time: 2m, alertname: LeasemapProbeBlind }
      - eval_time: 2m
        alertname: LeasemapLeaseTooLate
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A lease came after its windows had settled, so they may name a previous tenant" }
      - eval_time: 2m
        alertname: LeasemapConflictingLeases
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Two lease sources claim the same addresses, or the same name" }
      - eval_time: 2m
        alertname: LeasemapFlowsLost
        exp_alerts:
          - &lost
            exp_labels: { severity: info }
            exp_annotations: { summary: "A probe missed flows, or was not running" }
      - eval_time: 17m
        alertname: LeasemapFlowsLost
        exp_alerts:
          - *lost
          - exp_labels: { severity: warning }
            exp_annotations: { summary: Probes keep missing flows }
      - eval_time: 17m
        alertname: LeasemapProbeBlind
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A probe can't see all calls, so callers may be missing" }
      - { eval_time: 23m, alertname: LeasemapProbeBlind }
      - { eval_time: 23m, alertname: LeasemapFlowsLost }
      - { eval_time: 23m, alertname: LeasemapLeaseTooLate }
      - { eval_time: 23m, alertname: LeasemapConflictingLeases }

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

  - name: a region is out of reach once no node reaches it
    interval: 30s
    input_series:
      - { series: 'leasemap_region_reached{peer="west",instance="a"}', values: 0x10 }
      - { series: 'leasemap_region_reached{peer="west",instance="b"}', values: 1x4 0x5 }
      - { series: 'leasemap_warning{code="partial",instance="a"}', values: 1x10 }
      - { series: 'leasemap_warning{code="partial",instance="c"}', values: 1x10 }
    alert_rule_test:
      - eval_time: 4m
        alertname: LeasemapAnswersDegraded
        exp_alerts:
          - exp_labels: { severity: critical, code: partial, instance: c }
            exp_annotations: { summary: Answers from c are partial }
      - { eval_time: 2m, alertname: LeasemapRegionUnreachable }
      - eval_time: 4m
        alertname: LeasemapRegionUnreachable
        exp_alerts:
          - exp_labels: { severity: critical, peer: west }
            exp_annotations: { summary: "Answers lack the flows of region west, and calls to it keep their last known names" }

  - name: a region's lag is not hidden by another that shares its Prometheus
    interval: 1m
    input_series:
      - { series: 'leasemap_final_lag_seconds{leasemap_region="east",instance="a"}', values: 1200x10 }
      - { series: 'leasemap_final_lag_seconds{leasemap_region="west",instance="b"}', values: 100x10 }
    alert_rule_test:
      - eval_time: 6m
        alertname: LeasemapFinalityBehind
        exp_alerts:
          - exp_labels: { severity: warning, leasemap_region: east }
            exp_annotations: { summary: The newest final window is 20m 0s old }

  - name: more live probes than the nodes could hold with one down
    interval: 1m
    input_series:
      - { series: 'leasemap_flow_sources{job="leasemap",instance="a"}', values: 5500x30 }
      - { series: 'leasemap_silent_sources{job="leasemap",instance="a"}', values: 1000x14 0x15 }
      - { series: 'leasemap_probe_capacity{job="leasemap",instance="a"}', values: 5040x30 }
    alert_rule_test:
      - { eval_time: 14m, alertname: LeasemapOpenFilesLow }
      - eval_time: 26m
        alertname: LeasemapOpenFilesLow
        exp_alerts:
          - exp_labels: { severity: warning, job: leasemap }
            exp_annotations: { summary: "With one node down, the others would lack the open files for 460 probes" }
  - name: a judge that lags or has never run is an alert, unless another node's keeps up
    interval: 1m
    input_series:
      - { series: 'leasemap_correction_lag_seconds{job="never",instance="a"}', values: 0x5 }
      - { series: 'leasemap_judge_lag_seconds{job="late",instance="a"}', values: 90x5 }
      - { series: 'leasemap_correction_lag_seconds{job="well",instance="a"}', values: 0x5 }
      - { series: 'leasemap_judge_lag_seconds{job="well",instance="a"}', values: 90x5 }
      - { series: 'leasemap_judge_lag_seconds{job="well",instance="b"}', values: 2x5 }
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="LeasemapJudgeBehind",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{job="never"}', value: 1 }, { labels: '{job="late"}', value: 1 }]
