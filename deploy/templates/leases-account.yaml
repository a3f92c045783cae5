{{- if .Values.leases.enabled }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leasemap-leases
  namespace: {{ toJson .Release.Namespace }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ include "leasemap.prefix" . }}-leases
rules:
  - apiGroups: [""]
    resources: [pods, nodes, services]
    verbs: [list, watch]
  # For the endpoints of Services that have no selector.
  - apiGroups: [discovery.k8s.io]
    resources: [endpointslices]
    verbs: [list, watch]
  # For the address from which a node calls pods, where Cilium runs.
  - apiGroups: [cilium.io]
    resources: [ciliumnodes]
    verbs: [list, watch]
  # Only their metadata is read, to name each pod's service.
  - apiGroups: [""]
    resources: [replicationcontrollers]
    verbs: [list, watch]
  - apiGroups: [apps]
    resources: [replicasets, deployments, statefulsets, daemonsets]
    verbs: [list, watch]
  - apiGroups: [batch]
    resources: [jobs, cronjobs]
    verbs: [list, watch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ include "leasemap.prefix" . }}-leases
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: ClusterRole
  name: {{ include "leasemap.prefix" . }}-leases
subjects:
  - { kind: ServiceAccount, name: leasemap-leases, namespace: {{ toJson .Release.Namespace }} }
{{- if .Values.leases.standby }}
---
# For the Lease that says which of the two copies runs.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: leasemap-leases
  namespace: {{ toJson .Release.Namespace }}
rules:
  - { apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create] }
  - { apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [leasemap-leases], verbs: [get, update] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: leasemap-leases
  namespace: {{ toJson .Release.Namespace }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: leasemap-leases }
subjects:
  - { kind: ServiceAccount, name: leasemap-leases, namespace: {{ toJson .Release.Namespace }} }
{{- end }}
{{- end }}
