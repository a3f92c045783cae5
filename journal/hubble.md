# Reading Hubble's captures

**Problem.** Hubble reports packets and sockets as one node sees them, and the map needs calls. Small captures showed release 0.2.0 drawing a server's FIN as a call, one call at both a Service and its backend, and one workload under two names.

**Direction.** Cilium's API reference says that an absent `is_reply` means unknown, and its layer 7 parser sets the field from the message's type alone, so a layer 7 response is no evidence. Tracking that begins in mid-connection takes whichever end spoke next for the opener.

| Option | Fault |
|---|---|
| Trust `is_reply` | A server's FIN or keepalive is a call |
| Trust only handshakes | Pooled connections, older than the capture, vanish |
| Need a call and a reply that agree | They also agree when tracking began at the wrong end |
| Need support from a known listener or the ports (chosen) | A call from a low port to a high one is left out, and counted as unknown |

Ports never give a direction; they only support or veto Hubble's. The rule costs nothing in the hubble-otel samples: 5 of 57 TCP connections and 74 of 111 UDP connections are unknown, as before. All of those are on the node's own address.

**Failure.** A SYN with nothing after it is not failed, since captures are filtered and cut short. A repeat of it shows that no answer came. A dropped UDP packet is not failed, since the probe could not tell it from one with no reply.

Cilium's socket parser gives an event before a Service's address is translated, and one after. We first took a lone event for a call with no backend, which [was wrong](capture-coverage.md).

**Names.** Hubble gives `workloads` only for pods on the reporting node. Labels were the fallback, so `reviews-v2` was `reviews` when seen from elsewhere. Copying a sibling's name fixes one file, but two nodes' files would still disagree. A pod's name is the same from every node, and holds its workload's, so it comes before labels.

**The node's address.** In the TCP sample, one address is `reserved:host` in 34 events and has a pod's labels in 79, because the layer 7 proxy calls from it. Naming it would draw the node as a caller of three services that only pods call. So an address that carries a pod's identity without its name is never leased to a node.

None of this has run against a live Cilium. The samples date from 2021 and have no socket events, Services or drops; those tests use events written from Cilium's parser.

## Fine points of a capture

Hubble reports a connection many times, in both directions. The import makes one flow, from the end that opened it, for each 10 s window in which the connection has an event. A window makes none if an end has lost the connection: it only resets the other's packets, those are dropped, or its address has another pod. But if that end is a callee whose pod has not changed, and neither has sent a FIN, it is a failed flow. So it is if the caller's data is dropped, and any FIN was too. Resets make no flow until the connection has another event. A connection that is seen on both sides of a NAT counts once, from its true caller to its backend, also if a pod reaches itself through a Service. Where a node translates it and Hubble gives no `source_xlated`, the two sides are known by the caller's port and the moment. If the node also changed that port, nothing ties them. So a node's connection is only a witness, which makes the node a possible caller, if it may be another's call that is not seen to go on or arrive. It must begin within 50 ms after that call, or within 10 s of it if both were already open. Where no one node reports both, it must have that call's source port, and may begin a second before or after. A node that reports it as its own is then doubted only for a call to a node that does not report that. If that call went to a node port or a Service, the file's windows also get `flows_lost`. The onward connection of Cilium's layer 7 proxy is left out if its node shows the pod's own, which fails if the onward one did.

Captures that share a window, or a handshake that is repeated or refused across their cut, are read as one, so a connection that several nodes saw counts once if their files are in one command. See [feeds](../docs/importing.md#feeds) for rotated captures. Memory grows with the connections of the captures that are read as one, and the others wait in `$TMPDIR`. Later captures of a command are told the pods and FINs of at least the last million connections.

**What a capture lacks.** Answers warn of each of these. A file that reports lost events or nodes and has no flows is refused.

| The capture has | Notice | On |
|---|---|---|
| A node whose events begin in a later window than another's, or end in an earlier one. `--last` applies to each node, so a busy one covers less time | `probe_blind` | The windows up to its first event, or from its last |
| No `--unfiltered` on its command | `probe_blind` | All windows |
| A handshake that may be repeated after its last window, unless `--more` holds it back | `probe_blind` | That handshake's windows, and the next |
| No event of a node that another file of the command has | `probe_blind` | All windows |
| A node that Relay could not reach | `probe_blind` | The windows between its events around that time, or all if it has none |
| Socket events about Services. Cilium refuses a call to a Service with no backend there, and leaves no event, so an outage shows only as quiet callers | `probe_blind` | All windows |
| Lost events with `first` and `last` | `flows_lost` | Those windows |
| Other lost events, or more than one from a node's ring buffer, whose dates are not those of the events | `flows_lost` | All windows |

A capture can't show that it was filtered, that a node is missing from it altogether, or that Cilium balances at the socket with its socket events turned off. `--unfiltered` is your word that none of that is so.

**Direction.** A SYN or a layer 7 request shows the opener. `is_reply` can be wrong in mid-connection, so it needs support: a handshake to the same port elsewhere in the file, or a caller's port in a higher range than the callee's (under 1024, under 32768, the rest). If both are in one range, TCP needs an event marked as a reply. Other connections are in no total, and each of their ends is a possible caller of the other.

**Failed calls.** Each of these is one failed flow:

- A handshake that was dropped or reset, or whose SYN was still being repeated after 3 s, even if its callee sent answers.
- With `--unfiltered`, a SYN that has no answer though the capture goes on for 3 s.
- The unanswered call in the second before an ICMP "unreachable". The error has no ports, so if it fits calls to several, and the errors are too few to decide, each call stays as it is and gets a failed witness.
- A window in which a caller's datagrams were dropped, and none was answered.
- A window in which a layer 7 policy denied all of a connection's requests.

A call that only a socket event shows, as after `--to-service`, is a flow to the Service that is not failed. If some packets could be that call's, but go to no known backend of the Service, it is counted in a note instead, and the file's windows get `flows_lost`.

**Leases.** `--hubble-leases` leases an address from the first to the last event that names it. No other event ends such a lease early, so the captures of several nodes or times add up. If another workload is given the address meanwhile, it has no owner. Leave it out if the Kubernetes agent covers that time.

| Address of | Service |
|---|---|
| A pod | `NAMESPACE/NAME`. The name is the first of: the workload that Hubble gives for it or a sibling; the pod's name without the hash, random part or number that Kubernetes adds, unless that name was cut; its label `app.kubernetes.io/name`, `app` or `k8s-app`; the pod's name. The runs of an Argo CronWorkflow share its name |
| A Service | `NAMESPACE/NAME` |
| The reporting node | `node:NAME` |
| Another control-plane node | `node:ADDRESS` |
| An API server outside the cluster | `kube-apiserver` |
| A host with a DNS name | That name, or its names joined with `+` |

If the events name pods of several clusters, each name but a DNS name starts with `CLUSTER/`. Pods that had one name and address in turn are told apart by `pod_uid`, which Hubble 1.20 does not give. Without it, neither they nor a pod that came between them get a lease. Pods whose names were cut are siblings only if their labels are the same.

Where names overlap in time at one address, the earlier row wins, and two of one row get no lease. A node's address stays `(unattributed)` if Cilium's layer 7 proxy calls from it for pods.

A Service that is seen to lead to a service of another name becomes its [front](../docs/answers.md#calls-rejected-in-front-of-a-service), so calls that it rejects are listed for that service. Its name then ends in `.svc` if some pods have it too. A backend stays in the route until calls are seen to go only to others, over a minute later or in a later capture, since an outage's own capture shows no backend. If it may have been replaced meanwhile, rejected calls are `uncertain`.

A control-plane node that makes no call in the captures is a gateway, with a route to `kube-apiserver` from port 6443 and from any port that is seen behind `default/kubernetes`. One that makes calls, as most do in an unfiltered capture, gets the API server's calls under its own name. A question about `kube-apiserver` then names it in a `counted_elsewhere` warning.
