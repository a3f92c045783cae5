{{- /* The sources that run once for the whole Kubernetes cluster, each with a volume. */}}
{{- range list
  (dict "name" "leases" "command" "kubernetes" "role" "leases" "secret" .Values.secrets.leases "enabled" .Values.leases.enabled)
  (dict "name" "leases" "command" "kubernetes" "role" "leases" "secret" .Values.secrets.leases "enabled" (and .Values.leases.enabled .Values.leases.standby) "standby" true)
  (dict "name" "static" "command" "static" "role" "leases" "secret" .Values.secrets.leases "enabled" .Values.static.file)
  (dict "name" "hubble" "command" "hubble" "role" "flows" "secret" .Values.secrets.hubble "enabled" .Values.hubble.enabled) }}
{{- if .enabled }}
{{- $part := get $.Values .name }}
{{- $name := printf "leasemap-%s%s" .name (ternary "-standby" "" (hasKey . "standby")) }}
---
# Remembers what was sent, so that a restart counts nothing twice, and releases what has ended meanwhile.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $name }}
  namespace: {{ toJson $.Release.Namespace }}
  annotations: { helm.sh/resource-policy: keep }
spec:
  {{- include "leasemap.storage" $part.storage | nindent 2 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  namespace: {{ toJson $.Release.Namespace }}
spec:
  replicas: 1
  strategy: { type: Recreate }
  {{- include "leasemap.pod" (dict "root" $ "name" $name "part" $part) | nindent 2 }}
      {{- if ne .name "static" }}
      serviceAccountName: leasemap-{{ .name }}
      {{- end }}
      {{- if $part.standby }}
      {{- include "leasemap.pairApart" $ | nindent 6 }}
      {{- end }}
      {{- include "leasemap.restricted" . | nindent 6 }}
      containers:
        - name: {{ .name }}
          command: [/leasemap-agent]
          args:
            - {{ .command }}
            - --dir=/data/{{ .name }}
            - --health=:7402
            {{- include "leasemap.sourceFlags" (dict "root" $ "role" .role) | nindent 12 }}
            {{- if $part.standby }}
            {{- include "leasemap.flags" (dict "turn" (printf "%s/leasemap-leases" $.Release.Namespace) "standby" .standby) | indent 12 }}
            {{- end }}
            {{- include "leasemap.flags" $part.flags | indent 12 }}
            {{- if eq .name "static" }}
            - /static/file
            {{- end }}
          {{- include "leasemap.container" (dict "root" $ "part" $part) | nindent 10 }}
          {{- include "leasemap.health" "" | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: credentials, mountPath: /credentials, readOnly: true }
            {{- if ne .name "static" }}
            {{- include "leasemap.accountMount" . | nindent 12 }}
            {{- else }}
            - { name: static, mountPath: /static, readOnly: true }
            {{- end }}
      volumes:
        - name: data
          persistentVolumeClaim: { claimName: {{ $name }} }
        {{- include "leasemap.credentials" (dict "root" $ "secret" .secret) | nindent 8 }}
        {{- if ne .name "static" }}
        {{- include "leasemap.account" . | nindent 8 }}
        {{- else }}
        - name: static
          configMap: { name: leasemap-static }
        {{- end }}
{{- end }}
{{- end }}
{{- with .Values.static.file }}
---
# The source follows a change as it runs. A restart with it would leave the addresses without an owner meanwhile.
apiVersion: v1
kind: ConfigMap
metadata:
  name: leasemap-static
  namespace: {{ toJson $.Release.Namespace }}
data:
  file: {{ printf "%s\n" (trimSuffix "\n" .) | toJson }}
{{- end }}
---
# These pods are scheduled before ordinary ones and evicted after them, but push none out. Preemption may ignore the nodes' budget.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: {{ include "leasemap.prefix" . }}-agent
value: 1000000
preemptionPolicy: Never
