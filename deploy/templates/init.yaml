{{- if and .Values.nodes.enabled .Values.nodes.init .Release.IsInstall }}
# Founds the cluster. It is no hook, since Helm would wait for it before the Secrets exist.
apiVersion: batch/v1
kind: Job
metadata:
  name: leasemap-init
  namespace: {{ toJson .Release.Namespace }}
spec:
  template:
    metadata:
      labels:
        app.kubernetes.io/name: leasemap-init
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      {{- range $name, $value := merge (pick .Values "imagePullSecrets") (pick .Values.nodes "nodeSelector" "tolerations") }}
      {{ $name }}: {{ toJson $value }}
      {{- end }}
      {{- include "leasemap.restricted" . | nindent 6 }}
      containers:
        - name: init
          command: [/leasemap]
          args:
            - init
            - --timeout=1h
            - --to=leasemap-0.{{ include "leasemap.domain" . }}:7400
            - --ca=/credentials/ca.pem
            - --token=@/credentials/admin.token
          {{- include "leasemap.container" (dict "root" . "part" (pick .Values.guard "resources")) | nindent 10 }}
          volumeMounts:
            - { name: credentials, mountPath: /credentials, readOnly: true }
      volumes:
        {{- include "leasemap.credentials" (dict "root" . "secret" .Values.secrets.nodes) | nindent 8 }}
{{- end }}
