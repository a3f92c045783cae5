# Alerts for a scrape job named leasemap-edges. docs/operating.md sets it up, and docs/runbook.md
# says what to do about each. Every node gives the same series, so the rules never add them up.
# None pages: one outage has many callers, and failing.yaml pages once for its root.
groups:
  - name: leasemap-edges
    rules:
      # A caller is new if its first window was not yet final 15 minutes ago. That holds however
      # long its leases took. In the first hour of history, every caller would be.
      - alert: LeasemapNewCaller
        expr: |
          min by (job, caller, callee) (last_over_time(leasemap_edge_first_seen_timestamp_seconds{caller!="(unattributed)"}[5m]))
            >= on (job, callee) group_left () min by (job, callee) (min_over_time(leasemap_watch_final_before_timestamp_seconds[15m]))
            >= on (job, callee) group_left () min by (job, callee) (last_over_time(leasemap_watch_since_timestamp_seconds[5m])) + 3600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.caller }} is a new caller of {{ $labels.callee }}"
      - record: leasemap:edge_failing:ratio
        expr: max by (job, caller, callee) (leasemap_edge_failing_ratio{unconfirmed=""})
      # Late leases can move failed flows to another caller for 100 s, so this waits for longer.
      - alert: LeasemapCallersFailing
        expr: leasemap:edge_failing:ratio{caller!~".*node:.*"}
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the flows from {{ $labels.caller }} to {{ $labels.callee }} fail"
      # While a lease source is stalled no new caller is confirmed. The calls do fail, but their names may change.
      - alert: LeasemapUnconfirmedCallersFailing
        expr: max by (job, caller, callee) (leasemap_edge_failing_ratio{caller!~".*node:.*",unconfirmed="true"})
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "Flows from {{ $labels.caller }} to {{ $labels.callee }} fail. Leases are behind, so either may be a previous tenant"
      # A node's health checks fail until each new pod listens, which is no outage. Host-network pods and
      # masqueraded callers have their node's name too, so a long spell is still told.
      - alert: LeasemapNodeCallsFailing
        expr: leasemap:edge_failing:ratio{caller=~".*node:.*"} or max by (job, caller, callee) (leasemap_edge_unrelayed{caller=~".*node:.*"})
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the flows from {{ $labels.caller }} to {{ $labels.callee }} fail"
      - alert: LeasemapCallersHit
        expr: max by (job, caller, callee, behind) (leasemap_edge_hit{caller!~".*node:.*"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.caller }} calls {{ $labels.callee }} through {{ $labels.behind }}, which is failing"
      # No flow fails if the service has lost its addresses, or the middlebox has stopped trying.
      - alert: LeasemapCallsNotRelayed
        expr: max by (job, callee, behind) (leasemap_edge_unrelayed{caller!~".*node:.*"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Calls for {{ $labels.callee }} go into {{ $labels.behind }}, and none comes out"
      # The callers of a parked path are only the last known, so this one names the lease source instead.
      - alert: LeasemapParkedCallsFailing
        expr: max by (job, callee, source) (leasemap_parked_failing_flows)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Calls to {{ $labels.callee }} fail on paths that are in doubt while lease source {{ $labels.source }} is passed over"
      - alert: LeasemapWatchBlind
        expr: |
          max by (job, callee) (leasemap_watch_known or leasemap_watch_up) == 0
            or min by (job, callee) (leasemap_watch_counted_elsewhere) == 1
            or max by (job) (up{job="leasemap-edges"}) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "No node reports the callers of {{ or $labels.callee \"the watched services\" }}"
