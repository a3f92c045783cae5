# A Helm chart in place of the manifests

## The problem

A trial as a new user found that the manifests set no zone and no spread, so all three copies could land in one zone. A GitOps sync upgraded no node until somebody ran a script. cert-manager's file names were refused. Every setting meant editing a copy, and nothing shipped for log readers or the Prometheus Operator.

Only the chosen options were built. The others were judged from how Kubernetes and Helm are known to behave.

## How a node learns its zone

| Option | Why not, or why |
|---|---|
| A StatefulSet for each zone | It renames the pods and their claims, so existing volumes are left behind. Users must list their zones |
| The zone label that the API server can copy to a pod | Behind a feature gate in 1.34. Without it, every node would silently have no zone |
| The node asks the API server | Puts a Kubernetes client and a token in the program that serves the map |
| **An init container asks, and writes a file for `--zone @FILE`** | Only that container has a token, which may only get Nodes. A restarted container needs no API server |

The file is on the data volume, since `kubectl drain` refuses a pod that has an `emptyDir`. It is written only when it differs, so a pod starts on a full disk.

The spread is `DoNotSchedule`. A volume stays in its first zone, so a soft spread would make one shortage of machines permanent. The cost is that a cluster with no zones must say so.

## Who rolls

[The earlier decision](kubernetes-rollout.md) stands: the strategy is `OnDelete`, and evictions pass one budget. Kubernetes documents `maxUnavailable` only for one controller's pods, though it sums over several. An integer `minAvailable` is documented, but after `kubectl scale` it would let several nodes go at once, so the budget stays, and the tests check it on the real controller.

| Option | Why not, or why |
|---|---|
| A hook's Job | Helm would wait for it, which is pleasant. But it times out while a node is down, and neither `helm template` with `kubectl apply` nor `kubectl rollout restart` runs it |
| **The guards** | They already run. They keep no state, both pick the same pod, and they may evict but not delete |

The script evicted every outdated pod that was not ready. With nobody watching, that is unsafe: if the new revision can't start and a second node stumbles, the last two lose readiness together, and both get the bad revision. Waiting until the replaced pod is *ready* is wrong too, since no node is ready alone, and a fix could never reach a cluster that is down. So the guards wait until it has passed its startup probe.

## Layout

Helm reads only files under the chart. So `deploy` itself is the chart, and the rules and the dashboard have one copy and no links. Names are fixed, as the claims, the certificate and the roster carry them. A projected volume renames cert-manager's keys, so the programs did not change for it.

The move from the manifests deletes the workloads and adopts the rest. All nodes must stop for that release anyway, and an adopted workload would keep fields that `kubectl` owns. Helm 4 applies on the server, where `kubectl` would also go on owning the adopted Service's type, and a later change of it would fail. So the move turns that mode off, and upgrades keep the choice.

## Log readers

A reader in its own pod would take that pod's address for the proxy's, where the line has none. So the chart refuses nginx and Traefik without an `address`. The proxy's Service has the same owner as its pods, so its cluster IP serves.

## The label `service`

The Prometheus Operator labels each target with its Service, and a target's label displaces a metric's. So under the first monitor, an outage of `db` paged with "Callers are failing to reach leasemap". The tests had run the rules only with bare targets. The monitor now drops that label. `honorLabels` would do too, but a Prometheus can override it.

## Checks

The tests run Kubernetes' API server, controllers and scheduler, and the commands of the manual as they are written. A stand-in for the kubelet starts each container in a read-only root and a network namespace of its own, with its arguments, user, account and volumes. It has no image, limits, seccomp or probe periods, and it does not refresh a mounted Secret.

They failed for each of five planted faults: Kubernetes' own rolling update, a guard that is always ready, a soft spread, a certificate without `client auth`, and a claim that uninstalling deletes. They passed with Helm 3.19 and 4.2. Their definitions of the monitors, rules and certificate take any fields. Once, by hand, an API server with the two projects' real definitions accepted those objects under strict validation.
