{{- if and .Values.nodes.enabled .Values.tls.issuerRef }}
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: leasemap
  namespace: {{ toJson .Release.Namespace }}
spec:
  secretName: {{ required "tls.issuerRef needs tls.secret, which names the Secret to fill" .Values.tls.secret | toJson }}
  issuerRef: {{ toJson .Values.tls.issuerRef }}
  dnsNames: {{ concat (list (include "leasemap.host" .) (printf "*.%s" (include "leasemap.domain" .))) .Values.tls.dnsNames | toJson }}
  # A node shows it to its peers too.
  usages: [digital signature, server auth, client auth]
  privateKey: { algorithm: ECDSA }
  # Renewal comes 45 days before the end, and the alert on expiry 30.
  duration: 2160h0m0s
  renewBefore: 1080h0m0s
{{- end }}
