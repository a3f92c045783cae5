{{/*
Names within a namespace are fixed, so a namespace holds one release. The volumes, the certificate and the
cluster's roster all carry those names. Objects outside any namespace start with this prefix.
*/}}
{{- define "leasemap.prefix" -}}
leasemap{{ if ne .Release.Namespace "leasemap" }}-{{ .Release.Namespace }}{{ end }}
{{- end }}

{{- define "leasemap.hostNamespace" -}}
{{ .Values.hostNamespace.name | default (printf "%s-probe" .Release.Namespace) }}
{{- end }}

{{/* The name that leads to the nodes that are ready. */}}
{{- define "leasemap.host" -}}
map.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The name that follows each node's own. */}}
{{- define "leasemap.domain" -}}
leasemap.{{ .Release.Namespace }}.svc
{{- end }}

{{/* A value as text. toJson keeps a large number from getting an exponent. */}}
{{- define "leasemap.text" }}
{{- if kindIs "string" . }}{{ . }}{{ else if not (kindIs "invalid" .) }}{{ toJson . }}{{ end }}
{{- end }}

{{/* A list as a line of CSV, which is how a flag reads it. A group's name may have commas. */}}
{{- define "leasemap.csv" }}
{{- range $i, $item := . }}
{{- $text := include "leasemap.text" $item }}
{{- if $i }},{{ end }}
{{- if regexMatch `[,"]` $text }}"{{ replace `"` `""` $text }}"{{ else }}{{ $text }}{{ end }}
{{- end }}
{{- end }}

{{/* Turns a map into arguments, and leaves out empty values. */}}
{{- define "leasemap.flags" }}
{{- range $name, $value := . }}
{{- $text := include (ternary "leasemap.csv" "leasemap.text" (kindIs "slice" $value)) $value }}
{{- if $text }}
- {{ printf "--%s=%s" $name $text | toJson }}
{{- end }}
{{- end }}
{{- end }}

{{/* The arguments with which a program reaches the map. It takes root and role, which is that of its token. */}}
{{- define "leasemap.clientFlags" -}}
{{- $values := .root.Values }}
{{- if not (or $values.to $values.nodes.enabled) }}{{ fail "nodes.enabled is false, so `to` must say where the map is" }}{{ end -}}
- --ca=/credentials/ca.pem
- --token=@/credentials/{{ .role }}.token
{{- include "leasemap.flags" (dict "to" ($values.to | default (printf "%s:7400" (include "leasemap.host" .root)))) }}
{{- end }}

{{/* The arguments that every source has. It takes the same. */}}
{{- define "leasemap.sourceFlags" -}}
{{- include "leasemap.clientFlags" . }}
{{- include "leasemap.flags" (pick .root.Values "cluster" "local") }}
{{- end }}

{{/*
A workload's selector, and its pod up to the start of the spec. It takes root, name, part, and perhaps annotations.
A pod has no label with the chart's version, so an upgrade restarts only what it changes.
*/}}
{{- define "leasemap.pod" -}}
selector:
  matchLabels:
    app.kubernetes.io/name: {{ .name }}
template:
  metadata:
    labels: {{ merge (dict "app.kubernetes.io/name" .name) (.part.podLabels | default dict) | toJson }}
    {{- with merge (.annotations | default dict) (.part.podAnnotations | default dict) }}
    annotations: {{ toJson . }}
    {{- end }}
  spec:
    automountServiceAccountToken: false
    enableServiceLinks: false
    priorityClassName: {{ .part.priorityClassName | default (printf "%s-agent" (include "leasemap.prefix" .root)) | toJson }}
    {{- with .root.Values.imagePullSecrets }}
    imagePullSecrets: {{ toJson . }}
    {{- end }}
    {{- with .part.nodeSelector }}
    nodeSelector: {{ toJson . }}
    {{- end }}
    {{- with .part.tolerations }}
    tolerations: {{ toJson . }}
    {{- end }}
{{- end }}

{{/* With leasemap.container, this meets the restricted pod security standard. */}}
{{- define "leasemap.restricted" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
{{- end }}

{{/* What every container has. It takes root, part, and perhaps capabilities, and fields of the pod by variable. */}}
{{- define "leasemap.container" -}}
image: {{ toJson .root.Values.image }}
resources: {{ .part.resources | default dict | toJson }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL]{{ with .capabilities }}, add: {{ toJson . }}{{ end }} }
  seccompProfile: { type: RuntimeDefault }
{{- if or .fields .part.env }}
env:
  {{- range $name, $path := .fields }}
  - { name: {{ $name }}, valueFrom: { fieldRef: { fieldPath: {{ $path }} } } }
  {{- end }}
  {{- range .part.env }}
  - {{ toJson . }}
  {{- end }}
{{- end }}
{{- end }}

{{/* A source's health checks, at a host or else at its pod's address. A rollout stops at a source that can't work. */}}
{{- define "leasemap.health" -}}
readinessProbe:
  httpGet: { {{ with . }}host: {{ . }}, {{ end }}port: 7402, path: /livez }
  timeoutSeconds: 5
livenessProbe:
  httpGet: { {{ with . }}host: {{ . }}, {{ end }}port: 7402, path: /livez }
  timeoutSeconds: 5
  failureThreshold: 6
{{- end }}

{{/* Keeps the pods of a name on different machines. */}}
{{- define "leasemap.apart" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels:
            app.kubernetes.io/name: {{ . }}
{{- end }}

{{/* Keeps the lease source's two copies in different zones if it can, and else on different machines. One that has no such place must still run. */}}
{{- define "leasemap.pairApart" -}}
affinity:
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      {{- range compact (list .Values.nodes.zoneLabel "kubernetes.io/hostname") }}
      - weight: 100
        podAffinityTerm:
          topologyKey: {{ toJson . }}
          labelSelector:
            matchExpressions:
              - { key: app.kubernetes.io/name, operator: In, values: [leasemap-leases, leasemap-leases-standby] }
      {{- end }}
{{- end }}

{{/*
The volume for /credentials, which gives cert-manager's files the names that the programs read. It takes root,
secret, and perhaps node or onHost. Only a node gets the key.
*/}}
{{- define "leasemap.credentials" -}}
{{- $tls := .root.Values.tls -}}
- name: credentials
  projected:
    sources:
      - secret: { name: {{ toJson .secret }} }
      {{- if and .onHost $tls.bundle }}
      - configMap:
          name: {{ toJson $tls.bundle }}
          items: [{ key: ca.crt, path: ca.pem }]
      {{- else if and (not .onHost) $tls.secret }}
      - secret:
          name: {{ toJson $tls.secret }}
          items:
            - { key: ca.crt, path: ca.pem }
            {{- if .node }}
            - { key: tls.crt, path: node.pem }
            - { key: tls.key, path: node.key }
            {{- end }}
      {{- end }}
{{- end }}

{{/* The pod's account at the API server, as a volume, so that only the container that needs it has it. */}}
{{- define "leasemap.account" -}}
- name: account
  projected:
    sources:
      - serviceAccountToken: { path: token }
      - configMap: { name: kube-root-ca.crt }
{{- end }}

{{- define "leasemap.accountMount" -}}
- { name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true }
{{- end }}

{{/* The spec of a volume claim. */}}
{{- define "leasemap.storage" -}}
accessModes: [ReadWriteOnce]
resources:
  requests: { storage: {{ toJson .size }} }
{{- with .class }}
storageClassName: {{ toJson . }}
{{- end }}
{{- end }}
