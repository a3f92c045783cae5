{{- /* What runs on each machine: the probe and the log readers. */}}
{{- $namespace := include "leasemap.hostNamespace" . }}
{{- $credentials := include "leasemap.credentials" (dict "root" . "secret" .Values.secrets.probe "onHost" true) }}
{{- if and .Values.hostNamespace.create (ne $namespace .Release.Namespace) (or .Values.probe.enabled .Values.logs) }}
apiVersion: v1
kind: Namespace
metadata:
  name: {{ toJson $namespace }}
  labels:
    pod-security.kubernetes.io/enforce: privileged
  # It holds a Secret that is not the chart's.
  annotations: { helm.sh/resource-policy: keep }
{{- end }}
{{- if .Values.probe.enabled }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: leasemap-probe
  namespace: {{ toJson $namespace }}
spec:
  {{- /* The Kubernetes source announces a pod with this annotation, so windows wait for its first report. */}}
  {{- include "leasemap.pod" (dict "root" . "name" "leasemap-probe" "part" .Values.probe "annotations" (dict "leasemap/probe" "true")) | nindent 2 }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # Kubernetes gives an added capability only to root.
      securityContext: { runAsUser: 0 }
      containers:
        - name: probe
          command: [/leasemap-agent]
          args:
            - probe
            - --node=$(NODE_NAME)
            - --dir=/data
            - --health=127.0.0.1:7402
            {{- include "leasemap.sourceFlags" (dict "root" . "role" "flows") | nindent 12 }}
            {{- include "leasemap.flags" .Values.probe.flags | indent 12 }}
          {{- $fields := dict "NODE_NAME" "spec.nodeName" "LEASEMAP_NODE_ADDRESS" "status.hostIP" }}
          {{- include "leasemap.container" (dict "root" . "part" .Values.probe "capabilities" (list "NET_ADMIN") "fields" $fields) | nindent 10 }}
          {{- include "leasemap.health" "127.0.0.1" | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: credentials, mountPath: /credentials, readOnly: true }
      volumes:
        # The spool outlasts the pod.
        - name: data
          hostPath: { path: /var/lib/{{ include "leasemap.prefix" . }}-probe, type: DirectoryOrCreate }
        {{- $credentials | nindent 8 }}
{{- end }}
{{- range $name, $given := .Values.logs }}
{{- $reader := mergeOverwrite (deepCopy $.Values.logDefaults) $given }}
{{- /* The reader would take its own pod's address for the proxy's. */}}
{{- if and (has $reader.format (list "nginx" "traefik")) (not $reader.address) }}
{{- fail (printf "logs.%s needs an address, which %s may not log: give the cluster IP of the proxy's Service" $name $reader.format) }}
{{- end }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: leasemap-logs-{{ $name }}
  namespace: {{ toJson $namespace }}
spec:
  {{- include "leasemap.pod" (dict "root" $ "name" (printf "leasemap-logs-%s" $name) "part" $reader) | nindent 2 }}
      # A container runtime's files belong to root. With no capability, root reads another user's only by their group.
      securityContext: { runAsUser: 0, supplementalGroups: {{ toJson $reader.groups }} }
      containers:
        - name: logs
          command: [/leasemap-agent]
          args:
            - logs
            - --dir=/data
            - --health=:7402
            {{- include "leasemap.sourceFlags" (dict "root" $ "role" "flows") | nindent 12 }}
            {{- include "leasemap.flags" (pick $reader "format" "address") | indent 12 }}
            {{- include "leasemap.flags" $reader.flags | indent 12 }}
            {{- range $reader.files }}
            {{- if not (hasPrefix (printf "%s/" (trimSuffix "/" $reader.directory)) .) }}
            {{- fail (printf "logs.%s: %s is outside its directory, %s" $name . $reader.directory) }}
            {{- end }}
            - {{ toJson . }}
            {{- end }}
          {{- include "leasemap.container" (dict "root" $ "part" $reader) | nindent 10 }}
          {{- include "leasemap.health" "" | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: credentials, mountPath: /credentials, readOnly: true }
            - { name: logs, mountPath: {{ toJson $reader.directory }}, readOnly: true }
      volumes:
        # The offsets and the spool outlast the pod.
        - name: data
          hostPath: { path: /var/lib/{{ include "leasemap.prefix" $ }}-logs-{{ $name }}, type: DirectoryOrCreate }
        - name: logs
          hostPath: { path: {{ toJson $reader.directory }}, type: Directory }
        {{- $credentials | nindent 8 }}
{{- end }}
