apiVersion: v2
name: leasemap
description: One region of a live service dependency map, with its lease sources, probes and log readers
type: application
version: 0.6.1
appVersion: 0.6.1
# The disruption budget needs unhealthyPodEvictionPolicy.
kubeVersion: ">=1.27.0-0"
