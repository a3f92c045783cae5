# docs/kubernetes.md says how to install and upgrade.
#
# Each part that has resources also takes nodeSelector, tolerations, podLabels, podAnnotations, priorityClassName,
# env (a list, as in a container) and flags. Those are its command's, without the dashes: { rebuild-after: 10m, scope: [10.0.0.0/16] }.

# No image is published. deploy/Dockerfile builds one.
image: leasemap:local
imagePullSecrets: []

# Where the agents find the map. Set it if nodes.enabled is false.
to: ""
# This Kubernetes cluster's name, such as east. Set it if several clusters feed one map.
cluster: ""
# The ranges that another cluster uses too, such as [10.244.0.0/16, 10.96.0.0/12].
local: []
# Where people open the map, such as https://map.example.com. Alerts link there, and sign-in returns there.
url: ""

# The Secrets that you make. Each part gets only the token that it needs, and ca.pem unless tls gives that.
secrets:
  # A host's directory from `leasemap credentials`. With tls.secret, only the files ROLE.token.
  nodes: leasemap-node
  # read.token, for the guards and Prometheus.
  guard: leasemap-guard
  # leases.token, for the Kubernetes and static sources.
  leases: leasemap-leases
  # flows.token.
  hubble: leasemap-hubble
  # flows.token, in the host namespace, for the probes and log readers.
  probe: leasemap-probe
  # signin.key and client.secret.
  signIn: leasemap-signin
  # backup.token. Run `leasemap credentials add-token creds backup backup`, and renew the nodes' Secret.
  # Then make this one with --from-file creds/ca.pem,creds/tokens/backup/backup.token.
  backups: leasemap-backup

tls:
  # A Secret with tls.crt, tls.key and ca.crt, as cert-manager writes it. A renewal restarts nothing.
  secret: ""
  # Has cert-manager fill that Secret, as in { kind: Issuer, name: leasemap }.
  # Any certificate of this issuer's authority is taken for a node's, so it must sign no others.
  issuerRef: {}
  # The certificate's names, beside those inside Kubernetes.
  dnsNames: [localhost]
  # A ConfigMap with ca.crt in the host namespace, as trust-manager writes it.
  bundle: ""

# Sign-in by OpenID Connect, which is on if it has an issuer. docs/access.md has its other flags, for nodes.flags.
signIn:
  issuer: ""
  clientID: leasemap
  # A public client has no client.secret.
  public: false
  readGroups: []
  adminGroups: []

# The probes and log readers need their machine's network or files, so they are kept apart from the nodes' keys.
hostNamespace:
  # The default is the release's namespace, followed by -probe.
  name: ""
  create: true

nodes:
  enabled: true
  # Before you lower it, run `leasemap nodes remove` for each node that goes.
  replicas: 3
  # Has `helm install`, and no upgrade, run `leasemap init` in a Job. If you sync the rendered chart,
  # every rendering counts as an install: turn this off, and run the command yourself.
  init: true
  # The machines' label that names their zone. Set it to "" if they have none.
  zoneLabel: topology.kubernetes.io/zone
  # A node waits until its zone, one of at least three, has room. With ScheduleAnyway, it may share another's.
  spread: DoNotSchedule
  # Kubernetes refuses a later change of these.
  storage: { size: 100Gi, class: "" }
  # A region has { region: east, region-ranges: [10.0.0.0/10] }. Those, and settings such as retention,
  # only seed a new cluster. Later, use `leasemap regions set` and `leasemap settings set`.
  flags: {}
  # This memory has held 9,000 services and 5M flows a second for an hour, with little to spare. docs/performance.md has the sizing.
  resources:
    requests: { cpu: "1", memory: 4Gi }
  # The Service named map.
  service: { type: ClusterIP, annotations: {} }
  serviceAccount: { annotations: {} }

# The two guards replace outdated nodes, and hold back every eviction while the cluster can't spare a node.
guard:
  resources:
    requests: { cpu: 10m, memory: 48Mi }

# The Kubernetes lease source.
leases:
  enabled: true
  # A second copy waits in another zone, since the first one's volume can't leave its own.
  standby: true
  # Give scope all the ranges that pods, nodes and Services get addresses from. While the source is silent,
  # only flows in them wait for it. Without them, all flows do.
  flags: {}
  storage: { size: 1Gi, class: "" }
  # For 150,000 pods.
  resources:
    requests: { cpu: 100m, memory: 512Mi }
    limits: { memory: 1Gi }

# The static lease source, which runs if it has a file. `leasemap-agent static --help` shows the lines.
static:
  file: ""
  storage: { size: 1Gi, class: "" }
  resources:
    requests: { cpu: 10m, memory: 64Mi }

# A probe on each machine.
probe:
  enabled: true
  # Give probed the ranges of all machines that have a probe and of their pods, unless that is all private ranges.
  # Give unprobed the callers inside them that have none.
  flags: {}
  nodeSelector: { kubernetes.io/os: linux }
  tolerations: [{ operator: Exists }]
  resources:
    requests: { cpu: 50m, memory: 128Mi }
    # With room for the kernel's queue, which is twice the flag buffer.
    limits: { memory: 256Mi }

# The follower of Cilium's Hubble Relay. Turn the probes off on Cilium's machines, or calls count twice.
hubble:
  enabled: false
  # If Relay serves TLS, its port is 443. Put Cilium's CA certificate in secrets.hubble, and add
  # relay-ca: /credentials/relay-ca.crt and relay-name: relay.hubble-relay.cilium.io.
  # If Cilium is not in kube-system, add cilium-config: NAMESPACE/cilium-config. The chart lets the follower read that.
  flags: { relay: "hubble-relay.kube-system.svc:80" }
  env: [{ name: GOMEMLIMIT, value: 1700MiB }]
  storage: { size: 2Gi, class: "" }
  # The request is for 2,000 flows a second, and the limit for the default of the flag connections.
  resources:
    requests: { cpu: 500m, memory: 256Mi }
    limits: { memory: 2Gi }

# Readers of access logs, by name. Each runs on the machines of its nodeSelector. Those must all have the
# proxy, since a reader that finds no file puts a notice on its windows. Windows wait for a reader
# whose machine has gone, so retire its source (docs/operating.md#sources). For example:
#
#   ingress:
#     format: nginx
#     files: ["/var/log/pods/ingress-nginx_*/controller/*.log"]
#     # The lines of nginx and Traefik may lack the proxy's address. Give its Service's cluster IP.
#     address: 10.96.0.80
#     nodeSelector: { pool: ingress }
logs: {}

# What each reader has, unless it says otherwise.
logDefaults:
  # The machine's directory that holds the files.
  directory: /var/log/pods
  # The numbers of the groups that may read files which are not root's, such as [4] for adm.
  groups: []
  tolerations: [{ operator: Exists }]
  resources:
    requests: { cpu: 50m, memory: 128Mi }

# Scheduled backups, which are on if they have a url, such as s3://my-bucket/east?region=eu-west-1.
backups:
  url: ""
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, unless the service account has a role.
  keys: ""
  serviceAccount: { annotations: {} }
  # Such as { every: 6h, keep: 28 }.
  flags: {}
  resources:
    requests: { cpu: 50m, memory: 128Mi }
    limits: { memory: 256Mi }

monitoring:
  # Makes a ServiceMonitor and a PrometheusRule for the Prometheus Operator, and a dashboard for Grafana's sidecar.
  enabled: false
  # The labels by which your Prometheus selects them.
  labels: {}
  # Up to 100 services whose new and failing callers raise warnings of their own.
  callees: []
  # Where your copy of docs/runbook.md is, if the alerts should link to that.
  runbook: ""
