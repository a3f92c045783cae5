apiVersion: v1
kind: Namespace
metadata:
  name: leasemap
  labels:
    pod-security.kubernetes.io/enforce: restricted
    pod-security.kubernetes.io/warn: restricted
---
# The probe needs its node's network, so it is kept apart from the cluster's keys.
apiVersion: v1
kind: Namespace
metadata:
  name: leasemap-probe
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
# The agents are scheduled before ordinary pods and evicted after them, but push none out.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: leasemap-agent
value: 1000000
preemptionPolicy: Never
