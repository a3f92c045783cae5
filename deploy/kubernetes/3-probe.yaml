# A probe on each node. It needs the Secret leasemap-probe; see docs/kubernetes.md.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: leasemap-probe
  namespace: leasemap-probe
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: leasemap-probe
  template:
    metadata:
      labels:
        app.kubernetes.io/name: leasemap-probe
      annotations:
        # The Kubernetes source announces such a pod, so windows wait for its first report.
        leasemap/probe: "true"
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      priorityClassName: leasemap-agent
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector:
        kubernetes.io/os: linux
      tolerations:
        - operator: Exists
      containers:
        - name: probe
          image: leasemap:local
          command: [/leasemap-agent]
          args:
            - probe
            - --node=$(NODE_NAME)
            - --dir=/data
            - --health=127.0.0.1:7402
            - --ca=/credentials/ca.pem
            - --token=@/credentials/flows.token
          envFrom:
            - configMapRef: { name: leasemap-settings }
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: { fieldPath: spec.nodeName }
            - name: LEASEMAP_NODE_ADDRESS
              valueFrom:
                fieldRef: { fieldPath: status.hostIP }
          # A rollout stops at a probe that can't watch its machine.
          readinessProbe:
            httpGet: { host: 127.0.0.1, port: 7402, path: /livez }
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { host: 127.0.0.1, port: 7402, path: /livez }
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: { cpu: 50m, memory: 128Mi }
            # With room for the kernel's queue, which is twice --buffer.
            limits: { memory: 256Mi }
          securityContext:
            # Kubernetes gives an added capability only to root.
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL], add: [NET_ADMIN] }
            seccompProfile: { type: RuntimeDefault }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: credentials, mountPath: /credentials, readOnly: true }
      volumes:
        # The spool outlasts the pod.
        - name: data
          hostPath: { path: /var/lib/leasemap-probe, type: DirectoryOrCreate }
        - name: credentials
          secret: { secretName: leasemap-probe }
