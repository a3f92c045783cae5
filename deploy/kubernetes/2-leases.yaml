# The lease source. It needs the Secret leasemap-leases; see docs/kubernetes.md.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leasemap-leases
  namespace: leasemap
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: leasemap-leases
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
  name: leasemap-leases
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: ClusterRole
  name: leasemap-leases
subjects:
  - { kind: ServiceAccount, name: leasemap-leases, namespace: leasemap }
---
# Remembers what was claimed, so that a pod that ends during a restart is released.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: leasemap-leases
  namespace: leasemap
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: { storage: 1Gi }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: leasemap-leases
  namespace: leasemap
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector:
    matchLabels:
      app.kubernetes.io/name: leasemap-leases
  template:
    metadata:
      labels:
        app.kubernetes.io/name: leasemap-leases
    spec:
      serviceAccountName: leasemap-leases
      priorityClassName: leasemap-agent
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: leases
          image: leasemap:local
          command: [/leasemap-agent]
          args:
            - kubernetes
            - --dir=/data/leases
            - --health=:7402
            - --ca=/credentials/ca.pem
            - --token=@/credentials/leases.token
          envFrom:
            - configMapRef: { name: leasemap-settings }
          readinessProbe:
            httpGet: { port: 7402, path: /livez }
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { port: 7402, path: /livez }
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            # For 150,000 pods. docs/connecting.md has the figures.
            requests: { cpu: 100m, memory: 512Mi }
            limits: { memory: 1Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: credentials, mountPath: /credentials, readOnly: true }
      volumes:
        - name: data
          persistentVolumeClaim: { claimName: leasemap-leases }
        - name: credentials
          secret: { secretName: leasemap-leases }
