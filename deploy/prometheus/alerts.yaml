# Alerts for a scrape job named leasemap. docs/runbook.md says what to do about each.
# Regions that share a Prometheus are told apart by their targets' label leasemap_region.
groups:
  - name: leasemap
    rules:
      - alert: LeasemapNodeDown
        expr: up{job="leasemap"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: LeasemapNodeNotReady
        expr: leasemap_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but has not caught up"
      - alert: LeasemapUnhealthy
        expr: min by (job, leasemap_region) (leasemap_healthy) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A part of the cluster lacks a copy or takes no writes"
      - alert: LeasemapIngestRefusing
        expr: max by (job, leasemap_region) (leasemap_warning{code="ingest_refusing"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The cluster refuses flows, so new callers don't show"
      - alert: LeasemapAnswersDegraded
        # A lost region makes every node's answers partial, and has an alert of its own.
        expr: leasemap_warning{code="stale"} == 1 or (leasemap_warning{code="partial"} == 1 unless on (job, instance) leasemap_region_reached == 0)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Answers from {{ $labels.instance }} are {{ $labels.code }}"
      - alert: LeasemapRegionUnreachable
        expr: max by (job, leasemap_region, peer) (leasemap_region_reached) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Answers lack the flows of region {{ $labels.peer }}, and calls to it keep their last known names"
      - alert: LeasemapLeasesBehind
        expr: max by (job, leasemap_region) (leasemap_warning{code=~"lease_source_behind|no_lease_source"}) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Leases are missing, so edges may belong to previous tenants"
      - alert: LeasemapLeaseMemoryFull
        expr: max by (job, leasemap_region) (leasemap_warning{code="lease_memory_full"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "New leases are refused: give the nodes more memory, or retire the source that has filled it"
      - alert: LeasemapLeaseSourcePassedOver
        expr: max by (job, leasemap_region, source) (leasemap_lease_source_passed_over) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The lease source {{ $labels.source }} is passed over, so flows in its scope are parked"
      - alert: LeasemapProbesMissing
        expr: max by (job, leasemap_region) (leasemap_warning{code=~"sources_silent|sources_behind|no_flow_sources"}) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Probes are silent or behind, so callers may be missing"
      - alert: LeasemapProbeBlind
        expr: max by (job, leasemap_region) (leasemap_warning{code="probe_blind"}) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A probe can't see all calls, so callers may be missing"
      # A notice shows for as long as its windows are among the last 5 minutes, so these don't wait.
      - alert: LeasemapFlowsLost
        expr: max by (job, leasemap_region) (leasemap_warning{code="flows_lost"}) == 1
        labels: { severity: info }
        annotations:
          summary: "A probe missed flows, or was not running"
      - alert: LeasemapFlowsLost
        expr: max by (job, leasemap_region) (leasemap_warning{code="flows_lost"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Probes keep missing flows"
      - alert: LeasemapLeaseTooLate
        expr: max by (job, leasemap_region) (leasemap_warning{code="lease_too_late"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "A lease came after its windows had settled, so they may name a previous tenant"
      - alert: LeasemapConflictingLeases
        expr: max by (job, leasemap_region) (leasemap_warning{code=~"conflicting_leases|overlapping_leases|rival_lease_source"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Two lease sources claim the same addresses, or the same name"
      - alert: LeasemapFinalityBehind
        expr: min by (job, leasemap_region) (leasemap_final_lag_seconds) > 900
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The newest final window is {{ $value | humanizeDuration }} old"
      - alert: LeasemapJudgeBehind
        # The lag is absent on a node that has never had a view of the outages.
        expr: min by (job, leasemap_region) (leasemap_judge_lag_seconds) > 60 or (min by (job, leasemap_region) (leasemap_correction_lag_seconds) unless min by (job, leasemap_region) (leasemap_judge_lag_seconds))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No node is judging outages, so none will page
      - alert: LeasemapCorrectionsBehind
        expr: max by (job, leasemap_region) (leasemap_correction_lag_seconds) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Late leases wait {{ $value | humanizeDuration }} to be applied"
      - alert: LeasemapUnattributed
        expr: max by (job, leasemap_region) (leasemap_warning{code="unattributed_share"}) == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Many flows have an end that no lease names"
      - alert: LeasemapLateFlows
        expr: max by (job, leasemap_region) (rate(leasemap_cluster_late_flows_total[10m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Flows keep coming after their windows have closed"
      - alert: LeasemapDiskLow
        expr: leasemap_disk_free_bytes / leasemap_disk_size_bytes < 0.15 or leasemap_disk_pressure == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full or too slow"
      - alert: LeasemapDiskFilling
        expr: min by (job, leasemap_region) (leasemap_disk_lasts_seconds) < 4 * 3600
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Leases are missing, and unsettled flows will fill a disk in {{ $value | humanizeDuration }}"
      - alert: LeasemapParkBudgetLow
        expr: min by (job, leasemap_region) (leasemap_park_budget_lasts_seconds) < 4 * 3600
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A lease source is passed over, and its parked flows will use up park-budget in {{ $value | humanizeDuration }}"
      - alert: LeasemapOpenFilesLow
        expr: max by (job, leasemap_region) (leasemap_flow_sources - leasemap_silent_sources - leasemap_probe_capacity) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "With one node down, the others would lack the open files for {{ $value | humanize }} probes"
      - alert: LeasemapNamesLow
        expr: max by (job, leasemap_region) (leasemap_service_names) > 3.5e6
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} service names are within retention, and at 4.19M new ones are refused"
      - alert: LeasemapCertificateExpiring
        expr: leasemap_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      # An expired certificate can't be scraped, so this one remembers the last that was.
      - alert: LeasemapCertificateExpiring
        expr: last_over_time(leasemap_certificate_expiry_timestamp_seconds[1d]) - time() < 3 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 3 days, or has expired"
      - alert: LeasemapCredentialsNotReloaded
        expr: leasemap_credentials_reload_failed == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} can't use its credential files, and would not start with them"
      - alert: LeasemapClockBehind
        expr: timestamp(leasemap_clock_timestamp_seconds) - leasemap_clock_timestamp_seconds > 5
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The cluster's clock at {{ $labels.instance }} is behind Prometheus's, so old answers may pass for fresh"
      - alert: LeasemapClockSkew
        expr: leasemap_clock_offset_seconds > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A peer's clock is over a second from that of {{ $labels.instance }}"
