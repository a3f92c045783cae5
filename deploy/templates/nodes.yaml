{{- if .Values.nodes.enabled }}
{{- $nodes := .Values.nodes }}
{{- $signIn := .Values.signIn }}
{{- $domain := include "leasemap.domain" . }}
apiVersion: v1
kind: Service
metadata:
  name: leasemap
  namespace: {{ toJson .Release.Namespace }}
  labels:
    app.kubernetes.io/name: leasemap
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers by these names.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: leasemap
  ports:
    - { name: https, port: 7400 }
    - { name: peers, port: 7500 }
---
# For people and programs: it leads only to nodes that have caught up.
apiVersion: v1
kind: Service
metadata:
  name: map
  namespace: {{ toJson .Release.Namespace }}
  annotations: {{ toJson $nodes.service.annotations }}
spec:
  type: {{ $nodes.service.type }}
  selector:
    app.kubernetes.io/name: leasemap
  ports:
    - { name: https, port: 7400 }
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leasemap
  namespace: {{ toJson .Release.Namespace }}
  annotations: {{ toJson $nodes.serviceAccount.annotations }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leasemap
  namespace: {{ toJson .Release.Namespace }}
spec:
  replicas: {{ $nodes.replicas }}
  serviceName: leasemap
  # No node is ready before the others run.
  podManagementPolicy: Parallel
  # A rolling update heeds no budget, and replaces pod 2 while pod 0 is down. So the guards evict the pods instead.
  updateStrategy: { type: OnDelete }
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata:
        name: data
      spec:
        {{- include "leasemap.storage" $nodes.storage | nindent 8 }}
  {{- include "leasemap.pod" (dict "root" . "name" "leasemap" "part" $nodes) | nindent 2 }}
      serviceAccountName: leasemap
      {{- include "leasemap.restricted" . | nindent 6 }}
      # Two copies on one machine would be lost together.
      {{- include "leasemap.apart" "leasemap" | nindent 6 }}
      {{- with $nodes.zoneLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ toJson . }}
          maxSkew: 1
          whenUnsatisfiable: {{ $nodes.spread }}
          {{- if eq $nodes.spread "DoNotSchedule" }}
          # Otherwise only zones that have machines count, and a volume would keep a second copy in one of them for good.
          minDomains: 3
          {{- end }}
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: leasemap
      # The downward API has no labels of the pod's machine. The file is on the data volume, since a drain refuses a pod with an emptyDir.
      initContainers:
        - name: zone
          command: [/leasemap-agent]
          args: [zone, {{ printf "--label=%s" . | toJson }}, $(NODE_NAME), /data/zone]
          {{- include "leasemap.container" (dict "root" $ "part" (pick $nodes "resources") "fields" (dict "NODE_NAME" "spec.nodeName")) | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /data }
            {{- include "leasemap.accountMount" . | nindent 12 }}
      {{- end }}
      containers:
        - name: leasemap
          command: [/leasemap]
          args:
            - serve
            - --data=/data/node
            - --name=$(POD_NAME)
            - --listen=:7400
            - --peer-listen=:7500
            - --advertise=$(POD_NAME).{{ $domain }}
            - --credentials=/credentials
            - --peers=leasemap-0.{{ $domain }}:7500,leasemap-1.{{ $domain }}:7500,leasemap-2.{{ $domain }}:7500
            {{- if $nodes.zoneLabel }}
            - --zone=@/data/zone
            {{- end }}
            {{- if $signIn.issuer }}
            {{- if not (or $signIn.readGroups $signIn.adminGroups) }}{{ fail "signIn needs readGroups or adminGroups" }}{{ end }}
            - --oidc-key-file=/signin/signin.key
            {{- if not $signIn.public }}
            - --oidc-client-secret-file=/signin/client.secret
            {{- end }}
            {{- include "leasemap.flags" (dict "oidc-issuer" $signIn.issuer "oidc-client-id" $signIn.clientID "oidc-url" .Values.url
              "oidc-read-groups" $signIn.readGroups "oidc-admin-groups" $signIn.adminGroups) | indent 12 }}
            {{- end }}
            {{- include "leasemap.flags" $nodes.flags | indent 12 }}
          {{- include "leasemap.container" (dict "root" . "part" $nodes "fields" (dict "POD_NAME" "metadata.name")) | nindent 10 }}
          ports:
            - { name: https, containerPort: 7400 }
            - { name: peers, containerPort: 7500 }
          # The guards replace no further node until this one has passed it.
          startupProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /livez }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 150
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /livez }
            timeoutSeconds: 5
            failureThreshold: 30
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: credentials, mountPath: /credentials, readOnly: true }
            {{- if $signIn.issuer }}
            - { name: signin, mountPath: /signin, readOnly: true }
            {{- end }}
      volumes:
        {{- if $signIn.issuer }}
        - { name: signin, secret: { secretName: {{ toJson .Values.secrets.signIn }} } }
        {{- end }}
        {{- include "leasemap.credentials" (dict "root" . "secret" .Values.secrets.nodes "node" true) | nindent 8 }}
        {{- if $nodes.zoneLabel }}
        {{- include "leasemap.account" . | nindent 8 }}
        {{- end }}
{{- if $nodes.zoneLabel }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ include "leasemap.prefix" . }}-zone
rules:
  - { apiGroups: [""], resources: [nodes], verbs: [get] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ include "leasemap.prefix" . }}-zone
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ include "leasemap.prefix" . }}-zone }
subjects:
  - { kind: ServiceAccount, name: leasemap, namespace: {{ toJson .Release.Namespace }} }
{{- end }}
{{- end }}
