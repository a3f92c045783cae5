# Alerts for a scrape job named leasemap-edges. docs/operating.md sets it up, and docs/runbook.md
# says what to do about each. Every node gives the same series, so the rules never add them up.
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
      - alert: LeasemapCallersFailing
        expr: |
          max by (job, caller, callee) (
            (last_over_time(leasemap_edge_failed_flows[1m]) >= 5) / last_over_time(leasemap_edge_flows[1m])
          ) >= 0.05
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the flows from {{ $labels.caller }} to {{ $labels.callee }} fail"
      - alert: LeasemapWatchBlind
        expr: |
          max by (job, callee) (leasemap_watch_known or leasemap_watch_up) == 0
            or max by (job) (up{job="leasemap-edges"}) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "No node reports the callers of {{ or $labels.callee \"the watched services\" }}"
