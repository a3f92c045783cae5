# The nodes and their guards. They need the Secrets leasemap-node and leasemap-guard; see docs/kubernetes.md.
apiVersion: v1
kind: Service
metadata:
  name: leasemap
  namespace: leasemap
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
  namespace: leasemap
spec:
  selector:
    app.kubernetes.io/name: leasemap
  ports:
    - { name: https, port: 7400 }
---
# A node may be evicted only while every other node and both guards are ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leasemap
  namespace: leasemap
spec:
  maxUnavailable: 1
  # Otherwise a drain that has taken a node would wait for ever for the guard beside it.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchExpressions:
      - { key: app.kubernetes.io/name, operator: In, values: [leasemap, leasemap-guard] }
---
# A node's pod reads its machine's zone as it starts. The node itself has no API token.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leasemap-zone
  namespace: leasemap
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: leasemap-zone
rules:
  - apiGroups: [""]
    resources: [nodes]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: leasemap-zone
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: ClusterRole
  name: leasemap-zone
subjects:
  - { kind: ServiceAccount, name: leasemap-zone, namespace: leasemap }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leasemap
  namespace: leasemap
spec:
  replicas: 3
  serviceName: leasemap
  # No node is ready before the others run.
  podManagementPolicy: Parallel
  # A rolling update heeds no budget, and replaces pod 2 while pod 0 is down. So deploy/roll
  # evicts the pods instead. The null clears what an earlier manifest left.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels:
      app.kubernetes.io/name: leasemap
  template:
    metadata:
      labels:
        app.kubernetes.io/name: leasemap
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        # Two copies in one zone would be lost together, but a cluster may have no other.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: leasemap
      affinity:
        podAntiAffinity:
          # Two copies on one machine would be lost together.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: leasemap
      serviceAccountName: leasemap-zone
      initContainers:
        - name: zone
          image: leasemap:local
          command: [/leasemap-agent]
          args: [zone, $(NODE_NAME), /zone/name]
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: { fieldPath: spec.nodeName }
          resources:
            requests: { cpu: 10m, memory: 48Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: zone, mountPath: /zone }
            - { name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true }
      containers:
        - name: leasemap
          image: leasemap:local
          command: [/leasemap]
          args:
            - serve
            - --data=/data/node
            - --name=$(POD_NAME)
            - --zone=@/zone/name
            - --listen=:7400
            - --peer-listen=:7500
            - --advertise=$(POD_NAME).leasemap.leasemap.svc
            - --credentials=/credentials
            - --peers=leasemap-0.leasemap.leasemap.svc:7500,leasemap-1.leasemap.leasemap.svc:7500,leasemap-2.leasemap.leasemap.svc:7500
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          ports:
            - { name: https, containerPort: 7400 }
            - { name: peers, containerPort: 7500 }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /livez }
            timeoutSeconds: 5
            failureThreshold: 30
          resources:
            requests: { cpu: "1", memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: zone, mountPath: /zone, readOnly: true }
            - { name: credentials, mountPath: /credentials, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: leasemap-node }
        - name: zone
          emptyDir: {}
        - name: account
          projected:
            sources:
              - serviceAccountToken: { path: token }
              - configMap: { name: kube-root-ca.crt }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
# A guard is ready only while the cluster is healthy. A node's own pod stays ready when it is
# cut off or falls behind, and for about a minute after its machine has died.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: leasemap-guard
  namespace: leasemap
spec:
  # On two machines, so that one outlives any node.
  replicas: 2
  strategy:
    rollingUpdate: { maxSurge: 0, maxUnavailable: 1 }
  selector:
    matchLabels:
      app.kubernetes.io/name: leasemap-guard
  template:
    metadata:
      labels:
        app.kubernetes.io/name: leasemap-guard
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: leasemap-guard
      containers:
        - name: guard
          image: leasemap:local
          command: [/leasemap-agent]
          args:
            - guard
            - --listen=:7401
            - --to=map.leasemap.svc:7400
            - --ca=/credentials/ca.pem
            - --token=@/credentials/read.token
          readinessProbe:
            httpGet: { port: 7401, path: /readyz }
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 1
            successThreshold: 10
          resources:
            requests: { cpu: 10m, memory: 48Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: credentials, mountPath: /credentials, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: leasemap-guard }
