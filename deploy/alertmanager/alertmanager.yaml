# A whole configuration for Alertmanager 0.25 or later, for the rules in ../prometheus.
# To use it in your own, copy the children of its route, its inhibit_rules and its receivers.
route:
  receiver: chat
  group_by: [alertname]
  routes:
    # leasemap has judged an outage already, so each root pages at once and by itself.
    - matchers: ['alertname="LeasemapRootFailing"']
      receiver: platform
      group_by: [alertname, service]
      group_wait: 0s
      # A place such as "(zone b)" has no team, and stays with the platform. Add a route and a receiver for each team.
      routes:
        - matchers: ['team="data"']
          receiver: team-data
    # leasemap's own trouble pages once, however many nodes report it.
    - matchers: ['alertname=~"Leasemap.+"', 'severity="critical"']
      receiver: platform
      group_by: [alertname, leasemap_region]

inhibit_rules:
  - source_matchers: ['alertname="LeasemapRootFailing"']
    target_matchers: ['alertname="LeasemapSomeCallsFailing"']
    equal: [service]
  # Every answer is partial while a region is out of reach.
  - source_matchers: ['alertname="LeasemapRegionUnreachable"']
    target_matchers: ['alertname="LeasemapAnswersDegraded"']
    equal: [leasemap_region]

receivers:
  - name: platform
    pagerduty_configs:
      - &page
        routing_key_file: /etc/alertmanager/secrets/pagerduty-platform
        description: '{{ (index .Alerts 0).Annotations.summary }}'
        client: leasemap
        client_url: '{{ with .CommonAnnotations.map }}{{ . }}{{ else }}{{ .CommonAnnotations.runbook_url }}{{ end }}'
  - name: team-data
    pagerduty_configs:
      - <<: *page
        routing_key_file: /etc/alertmanager/secrets/pagerduty-data
  - name: chat
    slack_configs:
      - api_url_file: /etc/alertmanager/secrets/slack
        send_resolved: true
        title: '{{ .CommonLabels.alertname }}: {{ .Status }}'
        title_link: '{{ .CommonAnnotations.runbook_url }}'
        # Slack reads <...> as a link or a mention, and a summary has services' names.
        text: '{{ range .Alerts }}{{ .Annotations.summary | reReplaceAll "&" "&amp;" | reReplaceAll "<" "&lt;" | reReplaceAll ">" "&gt;" }}{{ "\n" }}{{ end }}'
