{{- if .Values.backups.url }}
{{- $backups := .Values.backups }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leasemap-backup
  namespace: {{ toJson .Release.Namespace }}
  annotations: {{ toJson $backups.serviceAccount.annotations }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: leasemap-backup
  namespace: {{ toJson .Release.Namespace }}
spec:
  replicas: 1
  strategy: { type: Recreate }
  {{- include "leasemap.pod" (dict "root" . "name" "leasemap-backup" "part" $backups) | nindent 2 }}
      serviceAccountName: leasemap-backup
      {{- include "leasemap.restricted" . | nindent 6 }}
      containers:
        - name: backup
          command: [/leasemap-backup]
          args:
            - schedule
            - {{ toJson $backups.url }}
            - --metrics=:7402
            {{- include "leasemap.clientFlags" (dict "root" . "role" "backup") | nindent 12 }}
            {{- include "leasemap.flags" $backups.flags | indent 12 }}
          {{- include "leasemap.container" (dict "root" . "part" $backups) | nindent 10 }}
          {{- with $backups.keys }}
          envFrom: [{ secretRef: { name: {{ toJson . }} } }]
          {{- end }}
          ports: [{ name: metrics, containerPort: 7402 }]
          {{- include "leasemap.health" "" | nindent 10 }}
          volumeMounts:
            - { name: credentials, mountPath: /credentials, readOnly: true }
      volumes:
        {{- include "leasemap.credentials" (dict "root" . "secret" .Values.secrets.backups) | nindent 8 }}
{{- if .Values.monitoring.enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: leasemap-backup
  namespace: {{ toJson .Release.Namespace }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: leasemap-backup
  podMetricsEndpoints:
    - port: metrics
      relabelings:
        - { action: replace, targetLabel: job, replacement: leasemap-backup }
        {{- with .Values.nodes.flags.region }}
        - { action: replace, targetLabel: leasemap_region, replacement: {{ toString . | toJson }} }
        {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: leasemap-backup
  namespace: {{ toJson .Release.Namespace }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "prometheus/backups.yaml" | nindent 2 }}
{{- end }}
{{- end }}
