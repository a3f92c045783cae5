# promtool test rules deploy/prometheus/backups_test.yaml
rule_files: [backups.yaml]
tests:
  - name: a sound schedule is quiet through a slow first backup, a moment's failure and a move
    interval: 1m
    input_series:
      - { series: 'up{job="leasemap-backup",instance="a"}', values: 1x200 stale }
      - { series: 'leasemap_backup_interval_seconds{job="leasemap-backup",instance="a"}', values: 21600x200 stale }
      - { series: 'leasemap_backup_newest_timestamp_seconds{job="leasemap-backup",instance="a"}', values: 0x30 60x169 stale }
      - { series: 'leasemap_backup_failed_upload_timestamp_seconds{job="leasemap-backup",instance="a"}', values: 0x200 stale }
      - { series: 'leasemap_backup_failing{job="leasemap-backup",instance="a"}', values: 1 1 0x198 stale }
      - { series: 'up{job="leasemap-backup",instance="b"}', values: _x205 1x300 }
      - { series: 'leasemap_backup_interval_seconds{job="leasemap-backup",instance="b"}', values: _x205 21600x300 }
      - { series: 'leasemap_backup_newest_timestamp_seconds{job="leasemap-backup",instance="b"}', values: _x205 0x10 60x180 21660x110 }
    promql_expr_test:
      - { eval_time: 8h, expr: 'count_over_time(ALERTS{alertstate="firing"}[8h])', exp_samples: [] }
  - name: one cut upload alerts for half an hour, though its retry worked
    interval: 1m
    input_series:
      - { series: 'leasemap_backup_failed_upload_timestamp_seconds{job="leasemap-backup",instance="a"}', values: 0x9 590x60 }
      - { series: 'leasemap_backup_failing{job="leasemap-backup",instance="a"}', values: 0x70 }
    alert_rule_test:
      - eval_time: 16m
        alertname: LeasemapBackupFailed
        exp_alerts: &failed
          - exp_labels: { severity: warning, job: leasemap-backup }
            exp_annotations: { summary: "A backup was cut off, or the cluster or the bucket can't be used" }
      - { eval_time: 41m, alertname: LeasemapBackupFailed }
  - name: a revoked key alerts, though no upload begins
    interval: 1m
    input_series:
      - { series: 'leasemap_backup_failing{job="leasemap-backup",instance="a"}', values: 1x10 }
    alert_rule_test:
      - { eval_time: 6m, alertname: LeasemapBackupFailed, exp_alerts: *failed }
  - name: a schedule that reports no failure, but hangs or is killed in each upload
    interval: 20m
    input_series:
      - { series: 'leasemap_backup_interval_seconds{job="leasemap-backup",instance="a"}', values: 3600x3 stale 3600 stale 3600 }
      - { series: 'leasemap_backup_newest_timestamp_seconds{job="leasemap-backup",instance="a"}', values: 60x3 stale 0 stale 0 }
    alert_rule_test:
      - { eval_time: 2h, alertname: LeasemapBackupOverdue }
      - eval_time: 2h3m
        alertname: LeasemapBackupOverdue
        exp_alerts:
          - exp_labels: { severity: critical, job: leasemap-backup }
            exp_annotations: { summary: A backup has been due for an hour }
  - name: one region's schedule is dead, and another's target has gone
    interval: 1m
    input_series:
      - { series: 'up{job="leasemap-backup",region="east"}', values: 1x30 }
      - { series: 'leasemap_backup_interval_seconds{job="leasemap-backup",region="east"}', values: 21600x30 }
      - { series: 'up{job="leasemap-backup",region="dead"}', values: 0x30 }
      - { series: 'up{job="leasemap-backup",region="gone"}', values: 1 stale }
      - { series: 'leasemap_backup_interval_seconds{job="leasemap-backup",region="gone"}', values: 21600 stale }
    alert_rule_test:
      - eval_time: 17m
        alertname: LeasemapBackupsStopped
        exp_alerts:
          - exp_labels: { severity: critical, job: leasemap-backup, region: dead }
            exp_annotations: &stopped { summary: No schedule of backups is running }
          - exp_labels: { severity: critical, job: leasemap-backup, region: gone }
            exp_annotations: *stopped
  - name: no schedule was ever scraped
    alert_rule_test:
      - eval_time: 16m
        alertname: LeasemapBackupsStopped
        exp_alerts:
          - exp_labels: { severity: critical, job: leasemap-backup }
            exp_annotations: *stopped
