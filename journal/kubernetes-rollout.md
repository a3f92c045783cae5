# Rollouts and drains on Kubernetes

## The problem

With pod 0 down, a rolling update of the StatefulSet took pod 2, and so the quorum. Under `podManagementPolicy: Parallel` it waits only for pods with higher numbers, and it heeds no disruption budget. Kubernetes 1.34's own controller does so in `TestNoRolloutOrDrainTakesASecondNodeDown` if the manifest's strategy is taken out.

A drain does heed the budget, but that counts ready pods. A node stays ready when it is cut off or falls behind, and a dead machine's pod until Kubernetes gives the machine up.

## Options

| Option | Why not, or why |
|---|---|
| `OrderedReady` | Pod 1 starts only once pod 0 is ready, which needs pod 1. The field can't be changed in place either |
| `rollingUpdate.maxUnavailable` | Behind a feature gate in 1.34, and it counts ready pods too |
| `/readyz` follows the cluster's health | One lost node takes the other two out of the Service |
| A `preStop` hook that waits for health | The pod has left the Service by then, and is killed when its grace period ends |
| **`OnDelete`, eviction, and guard pods in the budget** | One gate for rollouts and drains, which follows `leasemap status`. It costs two small pods, and a script to roll |

There are two guards on two machines, since one could die with a node and be called ready as long.

## Checks

The test runs the manifests under a real API server and controllers, with real nodes and a real guard. It stands in for the scheduler and the kubelets, so the probes' periods and the affinity are not exercised. It also failed with a guard that is always ready.
