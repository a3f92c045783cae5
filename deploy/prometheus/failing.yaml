# Alerts for a scrape job named leasemap-failing, which covers the whole fleet. docs/operating.md sets it up.
# Every node gives the same series, so the rules never add them up.
groups:
  - name: leasemap-failing
    # leasemap takes up to 30 s to be sure of a total outage. With a scrape each 5 s, this pages within 45 s.
    interval: 5s
    rules:
      # One series for each service that pages, or for a place such as "(zone b)" in which several fail together.
      # A node whose answer is stale or partial is believed only if all are.
      # The series then also stays as it was, since only a fresh and whole answer shows that an outage is over.
      # A restart of Prometheus leaves a service's earlier info for 5 minutes, so only the newest is taken.
      - record: leasemap:failing:root
        expr: |
          topk by (job, service) (1, min by (job, service, team, tier, regions, outage, cause) (
            leasemap_failing_since_timestamp_seconds{root="true"} * on (job, instance, service) group_left (team, tier, regions, outage, cause)
              topk by (job, instance, service) (1, timestamp(leasemap_failing_service_info)) ^ 0
              and on (job, instance) leasemap_failing_up == on (job) group_left () max by (job) (leasemap_failing_up)))
          or on (job, service) (leasemap:failing:root unless on (job) leasemap_failing_up == 1)
      # This lasts 30 s longer, as nodes learn of an outage at slightly different times.
      - record: leasemap:failing:paging
        expr: topk by (job, service) (1, leasemap:failing:root or on (job, service) last_over_time(leasemap:failing:root[30s]))
      # Other labels would make another alert, so one that fires keeps its own. What may change is in its annotations.
      - alert: LeasemapRootFailing
        expr: |
          max by (job, service, team, tier) (ALERTS{alertname="LeasemapRootFailing"}) and on (job, service) leasemap:failing:paging
          or on (job, service) max by (job, service, team, tier) (leasemap:failing:paging)
        labels: { severity: critical }
        annotations:
          summary: >-
            Calls to {{ $labels.service }} are failing
            {{- range printf "topk(1, leasemap:failing:paging{service=%q,regions!=''})" $labels.service | query }} in {{ .Labels.regions }}{{ end -}}
            , and no other outage explains it
            {{- range printf "topk(1, leasemap:failing:paging{service=%q,cause!=''})" $labels.service | query }}. {{ .Labels.cause }}{{ end }}
          regions: >-
            {{ range printf "topk(1, leasemap:failing:paging{service=%q})" $labels.service | query }}{{ .Labels.regions }}{{ end }}
          map: >-
            https://{{ with query "topk(1, leasemap_failing_up or up{job='leasemap-failing'})" }}{{ first . | label "instance" }}{{ end }}/?outage=
            {{- range printf "topk(1, leasemap:failing:paging{service=%q})" $labels.service | query }}{{ urlquery .Labels.outage }}{{ end -}}
            &service={{ urlquery $labels.service }}
          runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#an-outage-pages
      - alert: LeasemapSomeCallsFailing
        expr: max by (job, service) (leasemap_failing_since_timestamp_seconds{severity="warning"} unless on (job, instance, service) leasemap_failing_expected)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Some calls to {{ $labels.service }} have been failing for 5 minutes, too few for a page"
          runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#alerts
      - alert: LeasemapFailingBlind
        expr: max by (job) (leasemap_failing_up) == 0 or max by (job) (up{job="leasemap-failing"}) == 0 or absent(up{job="leasemap-failing"})
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No node has a fresh and whole answer about what is failing"
          runbook_url: https://github.com/leasemap/leasemap/blob/main/docs/runbook.md#alerts
