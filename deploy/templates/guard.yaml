{{- if .Values.nodes.enabled }}
# A node may be evicted only while every other node and both guards are ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leasemap
  namespace: {{ toJson .Release.Namespace }}
spec:
  maxUnavailable: 1
  # Otherwise a drain that has taken a node would wait for ever for the guard beside it.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchExpressions:
      - { key: app.kubernetes.io/name, operator: In, values: [leasemap, leasemap-guard] }
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leasemap-guard
  namespace: {{ toJson .Release.Namespace }}
---
# A guard may evict the nodes, which heeds the budget. It may not delete them.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: leasemap-guard
  namespace: {{ toJson .Release.Namespace }}
rules:
  - { apiGroups: [apps], resources: [statefulsets], verbs: [get], resourceNames: [leasemap] }
  - { apiGroups: [""], resources: [pods], verbs: [list] }
  - apiGroups: [""]
    resources: [pods/eviction]
    verbs: [create]
    resourceNames:
      {{- range until (int .Values.nodes.replicas) }}
      - leasemap-{{ . }}
      {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: leasemap-guard
  namespace: {{ toJson .Release.Namespace }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: leasemap-guard }
subjects:
  - { kind: ServiceAccount, name: leasemap-guard, namespace: {{ toJson .Release.Namespace }} }
---
# A guard is ready only while the cluster is healthy. A node's own pod stays ready when it is
# cut off or falls behind, and for about a minute after its machine has died.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: leasemap-guard
  namespace: {{ toJson .Release.Namespace }}
spec:
  # On two machines, so that one outlives any node.
  replicas: 2
  strategy:
    rollingUpdate: { maxSurge: 0, maxUnavailable: 1 }
  {{- include "leasemap.pod" (dict "root" . "name" "leasemap-guard" "part" .Values.guard) | nindent 2 }}
      serviceAccountName: leasemap-guard
      {{- include "leasemap.restricted" . | nindent 6 }}
      {{- include "leasemap.apart" "leasemap-guard" | nindent 6 }}
      containers:
        - name: guard
          command: [/leasemap-agent]
          args:
            - guard
            - --listen=:7401
            - --to={{ include "leasemap.host" . }}:7400
            - --ca=/credentials/ca.pem
            - --token=@/credentials/read.token
            - --roll={{ .Release.Namespace }}/leasemap
            {{- include "leasemap.flags" .Values.guard.flags | indent 12 }}
          {{- include "leasemap.container" (dict "root" . "part" .Values.guard) | nindent 10 }}
          readinessProbe:
            httpGet: { port: 7401, path: /readyz }
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 1
            successThreshold: 10
          volumeMounts:
            - { name: credentials, mountPath: /credentials, readOnly: true }
            {{- include "leasemap.accountMount" . | nindent 12 }}
      volumes:
        {{- include "leasemap.credentials" (dict "root" . "secret" .Values.secrets.guard) | nindent 8 }}
        {{- include "leasemap.account" . | nindent 8 }}
{{- end }}
