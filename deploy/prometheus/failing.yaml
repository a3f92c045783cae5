# Alerts for a scrape job named leasemap-failing, which covers the whole fleet. docs/operating.md sets it up.
# Every node gives the same series, so the rules never add them up.
groups:
  - name: leasemap-failing
    rules:
      # Late leases can move failed flows to another service for 100 s, so this waits for longer. Rare callers
      # fail by turns, so a gap of one scrape does not start it over. The link opens a fixed range from the outage's start.
      - alert: LeasemapRootFailing
        # The alert has the service's team and tier, if it has any.
        expr: >-
          min by (job, service) (min_over_time(leasemap_failing_since_timestamp_seconds{root="true"}[45s]))
          * on (job, service) group_left (team, tier) topk by (job, service) (1, max_over_time(leasemap_failing_service_info[45s]))
          or on (job, service) min by (job, service) (min_over_time(leasemap_failing_since_timestamp_seconds{root="true"}[45s]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Callers are failing to reach {{ $labels.service }}, and no failure further on explains it"
          map: >-
            https://{{ with query "topk(1, leasemap_failing_up)" }}{{ first . | label "instance" }}{{ end }}/?service={{ urlquery $labels.service -}}
            &from={{ with printf "vector(%.0f - 60)" $value | query }}{{ first . | value | humanizeTimestamp | reReplaceAll " ([0-9:]+).*" "T${1}Z" }}{{ end -}}
            &to={{ with query "time()" }}{{ first . | value | humanizeTimestamp | reReplaceAll " ([0-9:]+).*" "T${1}Z" }}{{ end }}
      # A dead spare looks the same as a dead backend behind a proxy that does not try again, so this is no page.
      - alert: LeasemapPerhapsFailing
        expr: max by (job, service) (max_over_time(leasemap_failing_spared[45s]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A middlebox reaches {{ $labels.service }} only in part, which hurts its callers unless it tries again"
      - alert: LeasemapFailingBlind
        expr: max by (job) (leasemap_failing_up) == 0 or max by (job) (up{job="leasemap-failing"}) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "No node has a fresh and whole answer about what is failing"
