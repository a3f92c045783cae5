# Turns on every part of the chart.
cluster: east
local: [10.244.0.0/16, 10.96.0.0/12]
url: https://map.example.com
tls:
  secret: leasemap-tls
  issuerRef: { kind: Issuer, name: leasemap }
  bundle: leasemap-ca
signIn: { issuer: "https://id.invalid", readGroups: [oncall, developers], adminGroups: [sre] }
nodes:
  flags: { region: east, region-ranges: [10.0.0.0/10, 10.64.0.0/16], disk-budget: 4000000000 }
leases:
  flags: { delay: 2s }
static:
  file: |
    10.1.0.1 web
    10.1.0.2 ingress gateway
    10.1.0.3 checkout
hubble: { enabled: true }
logs:
  ingress:
    format: nginx
    files: ["/var/log/pods/ingress-nginx_*/controller/*.log"]
    address: 10.1.0.2
    flags: { from-start: true }
    nodeSelector: { kubernetes.io/hostname: b1 }
backups:
  # Nothing listens there, on the pod's own loopback.
  url: s3://backups/east?region=us-east-1&endpoint=http://127.0.0.1:9000&use_path_style=true
  keys: bucket-keys
  env: [{ name: AWS_EC2_METADATA_DISABLED, value: "true" }]
  flags: { every: 1h, keep: 3 }
monitoring:
  enabled: true
  labels: { release: prometheus }
  callees: [checkout]
