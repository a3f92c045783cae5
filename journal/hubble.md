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
