# Alerts for a scrape job named leasemap-backup. Load them only where backups are scheduled: docs/backups.md.
# A schedule keeps its alerts when it moves to another instance, so tell several clusters' schedules apart by another label.
groups:
  - name: leasemap-backup
    rules:
      # An upload that was cut off alerts even if the next try works.
      - alert: LeasemapBackupFailed
        expr: >-
          time() - max without (instance, pod) (max_over_time(leasemap_backup_failed_upload_timestamp_seconds[30m]) > 0) < 1800
          or max without (instance, pod) (leasemap_backup_failing) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A backup was cut off, or the cluster or the bucket can't be used"
      # A backup that is due has an hour to be written and read back. The ranges bridge restarts.
      - alert: LeasemapBackupOverdue
        expr: >-
          time() - max without (instance, pod) (max_over_time(leasemap_backup_newest_timestamp_seconds[1h]))
          > max without (instance, pod) (max_over_time(leasemap_backup_interval_seconds[1h]))
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "A backup has been due for an hour"
      - alert: LeasemapBackupsStopped
        expr: >-
          group without (instance, pod) (present_over_time(up{job="leasemap-backup"}[1d]))
          unless group without (instance, pod) (leasemap_backup_interval_seconds)
          or absent_over_time(up{job="leasemap-backup"}[1d])
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "No schedule of backups is running"
