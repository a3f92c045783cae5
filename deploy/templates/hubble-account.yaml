{{- if .Values.hubble.enabled }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leasemap-hubble
  namespace: {{ toJson .Release.Namespace }}
{{- $config := get .Values.hubble.flags "cilium-config" | default "kube-system/cilium-config" }}
{{- if ne $config "none" }}
---
# For the settings under which Cilium drops events with no report.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ include "leasemap.prefix" . }}-hubble
  namespace: {{ dir $config | toJson }}
rules:
  - { apiGroups: [""], resources: [configmaps], resourceNames: [{{ base $config | toJson }}], verbs: [get] }
  - { apiGroups: [cilium.io], resources: [ciliumnodeconfigs], verbs: [list] }
  - { apiGroups: [apps], resources: [daemonsets], verbs: [list] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ include "leasemap.prefix" . }}-hubble
  namespace: {{ dir $config | toJson }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ include "leasemap.prefix" . }}-hubble }
subjects:
  - { kind: ServiceAccount, name: leasemap-hubble, namespace: {{ toJson .Release.Namespace }} }
{{- end }}
{{- end }}
