# What captures and flow logs leave unsaid

**Problem.** Captures written after public reports gave wrong answers with no warning. A busy node's shorter buffer gave a final "No callers". An outage was hidden when a Service and its workload had different names. Prometheus called `kube-apiserver` by scraping port 9100. One call that three routers exported counted three times.

## An event that Cilium never sends

We took a socket event with no choice of backend after it for a refused call, from reading Hubble's parser alone. In `bpf/bpf_sock.c`, a Service with no backend returns before the event is sent. So the event shows the opposite: the call was not refused there. The inference is gone, with its guess at whether a capture was filtered. No capture can show those refusals, so one with socket events gets a notice.

## When a node was watched

| Option | Fault |
|---|---|
| From the capture's first event | The false all-clear |
| Cut the capture to the time that all nodes share | Throws away true calls |
| Only in windows in which the node has an event | A quiet node warns throughout |
| From its own first event to its own last, less what Relay reports (chosen) | A filtered capture of quiet nodes warns at its ends |

A lost event's `first` and `last` date it, except for the ring buffer's: `getLostEvent` stamps those as they are read. Reading a full buffer always reports one, so only a second puts a notice on the capture. A true loss of just one event there gets only a note.

## A node that may be a mask

An earlier rule dropped a node's connection that began with a pod's. Widening it to open connections dropped true calls, such as a kubelet's to the API server. A witness says just what is known, so the rule could be widened: the node is a possible caller, in no total. A pod's connection that is seen to arrive unmasked casts no doubt, which keeps kubelets' probes counted.

## The proxy's second leg

Dropping every connection with a pod's identity and no pod's name would also drop a remote pod whose name Hubble lacks. So the same node must show a pod of that identity entering the proxy for that callee. In the hubble-otel TCP sample that folds 16 of 57 connections, and leaves 3 unattributed flows. Keeping a leg that failed showed `(unattributed)` as the victim of an outage, so its failure now goes to the pod's call.

## Services and the API server

Giving a Service's address its one known backend's name needs no routes. But a capture may show only one of its ports, and the others' failures would be blamed on that backend. A route for each port that is seen does not do that. Removing the routes at the capture's end hid an outage in the next, rotated capture, so they stand. Keeping every backend confirmed a false caller after a blue-green switch. Keeping only the last window's would hide a rarely chosen one, so a backend is kept for a minute.

Cilium labels a whole control-plane node as the API server. As a plain node it would have no `kube-apiserver` at all. As a gateway with one route it has the right callers. But its own calls are then relays, and a webhook that the API server called had "No callers". So only a node that makes no call is a gateway. Any other is a plain node, and `kube-apiserver` points to it.

## Columns of flow logs

Reading AWS's `pkt_srcaddr` in place of `srcaddr` would work for it, but a translated destination has a port too, and vendors differ in which side they call original. Refusing the row and naming the column is right for all of them. A translated source is harmless, since the row has the true caller.

Equal rows may be separate calls, so repeats are removed only where the file names different observers. The first version streamed, and dropped every row of a later observer for up to two minutes. That lost a connection whose path had moved, and counted an ACCEPT and a REJECT as two calls. Rows are now sorted and paired one to one, and a repeat stays as a witness.

None of this has run against a live Cilium. The captures in `testdata` are reconstructions.
