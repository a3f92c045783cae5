# The one place for this Kubernetes cluster's settings; see docs/kubernetes.md.
# The lease source and the probes run in two namespaces, and each gets a copy.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: ConfigMap
    metadata: { name: leasemap-settings, namespace: leasemap }
    data: &settings
      # Where the map is. Change it if the map runs in another Kubernetes cluster.
      LEASEMAP_TO: map.leasemap.svc:7400
      # This cluster's name, such as east. Set it if several clusters feed one map.
      LEASEMAP_CLUSTER: ""
      # The ranges that another cluster uses too, such as 10.244.0.0/16,10.96.0.0/12.
      LEASEMAP_LOCAL: ""
      # The ranges of the nodes and their pods, and of all other machines that have a probe,
      # such as 10.0.0.0/20,10.244.0.0/16. Empty means all private ranges.
      LEASEMAP_PROBED: ""
      # The callers inside those ranges that have no probe, such as 10.0.3.0/24.
      LEASEMAP_UNPROBED: ""
      # Text to put before this cluster's service names, such as east/.
      LEASEMAP_SERVICE_PREFIX: ""
  - apiVersion: v1
    kind: ConfigMap
    metadata: { name: leasemap-settings, namespace: leasemap-probe }
    data: *settings
