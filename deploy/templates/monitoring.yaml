{{- if and .Values.nodes.enabled .Values.monitoring.enabled }}
{{- $monitoring := .Values.monitoring }}
{{- /* Each file of rules reads the scrape job of this name. */}}
{{- $jobs := list (dict "name" "leasemap" "path" "/metrics" "rules" "alerts") (dict "name" "leasemap-failing" "path" "/metrics/failing" "rules" "failing" "interval" "5s") }}
{{- with $monitoring.callees }}
{{- $jobs = append $jobs (dict "name" "leasemap-edges" "path" "/metrics/edges" "rules" "edges" "params" (dict "callee" .)) }}
{{- end }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: leasemap
  namespace: {{ toJson .Release.Namespace }}
  labels: {{ toJson $monitoring.labels }}
spec:
  # This Service also has the nodes that are not ready.
  selector:
    matchLabels:
      app.kubernetes.io/name: leasemap
  endpoints:
    {{- range $jobs }}
    - port: https
      scheme: https
      path: {{ .path }}
      {{- with .params }}
      params: {{ toJson . }}
      {{- end }}
      # A page waits for the next scrape of the outages.
      interval: {{ .interval | default "20s" }}
      relabelings:
        - { action: replace, targetLabel: job, replacement: {{ .name }} }
        {{- /* The other jobs are about the whole fleet, so that one root gives one page. */}}
        {{- if and (eq .name "leasemap") $.Values.nodes.flags.region }}
        - { action: replace, targetLabel: leasemap_region, replacement: {{ toString $.Values.nodes.flags.region | toJson }} }
        {{- end }}
        # The operator's label of this name would displace the one that says which service is failing.
        - { action: labeldrop, regex: service }
      authorization:
        credentials: { name: {{ toJson $.Values.secrets.guard }}, key: read.token }
      tlsConfig:
        serverName: {{ include "leasemap.host" $ }}
        ca:
          {{- with $.Values.tls.secret }}
          secret: { name: {{ toJson . }}, key: ca.crt }
          {{- else }}
          secret: { name: {{ toJson $.Values.secrets.guard }}, key: ca.pem }
          {{- end }}
    {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: leasemap
  namespace: {{ toJson .Release.Namespace }}
  labels: {{ toJson $monitoring.labels }}
spec:
  groups:
    {{- /* The files link to the scraped instance, which here is a pod's address. */}}
    {{- $url := .Values.url | default (printf "https://%s:7400" (include "leasemap.host" .)) | trimSuffix "/" }}
    {{- range $jobs }}
    {{- $text := $.Files.Get (printf "prometheus/%s.yaml" .rules) }}
    {{- with $monitoring.runbook }}
    {{- $text = replace "https://github.com/leasemap/leasemap/blob/main/docs/runbook.md" . $text }}
    {{- end }}
    {{- (regexReplaceAllLiteral `https://\{\{ with .*?\{\{ end \}\}` $text $url | fromYaml).groups | toYaml | nindent 4 }}
    {{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: leasemap-dashboard
  namespace: {{ toJson .Release.Namespace }}
  labels: { grafana_dashboard: "1" }
data:
  leasemap-callers.json: {{ .Files.Get "grafana/callers.json" | toJson }}
{{- end }}
