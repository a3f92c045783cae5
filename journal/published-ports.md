# Calls through another machine's published port

## The problem

A pod calls another machine's NodePort, or a container calls a port from Docker's `-p`. Its own machine masquerades the call, as nearly all do. Only that
machine knows who called, and only the other knows where the port led. No rule that each follows alone can give `cart -> search`, so something must
pass between them. Release 0.3.0 had every probe hear every other, which [did not scale](probe.md#who-reports).

## Options

| Option | Result |
|---|---|
| Each machine reports its leg (20c8500) | The call counted twice, and a question about the backend neither named the caller nor warned |
| A list of ports, whose connections the callee's machine reports (907b78c) | Exact and free without masquerade. With it, `node:a -> search`. A server with no probe on a listed port lost its calls, a lost SYN-ACK counted twice, and Docker's ports had to be listed |
| Collapse hops to machines by the node port's route | Not built. Nothing would wait. But a hop has a port only if its callee is a middlebox, whose own calls are then relays. And only the Kubernetes source sends such routes, so Docker's ports would end at the machine |
| The probes talk to each other, call by call | Not built. It is exact, but needs an open port and credentials on every machine, and a pod's address does not say which probe to tell |
| **The caller's probe holds the call, and asks the cluster what the other probe has stated** (3079e1a) | One edge, for TCP and UDP, failed or not, with no setting. It shows after 4.8 to 6.8 s (8 calls), where others take 0.2 to 0.7 |

With the last, the caller's machine reports every call, so nothing about ports can make one count twice. 20,000 masqueraded calls at 500 a second were exact, in a probe of 35 MiB.

## Knowing when the other probe has spoken

A timer would draw the old backend whenever that probe was slow, and its address may have a new tenant. So a probe states where its ports *did* lead, between
two calls' times, and holds its progress until that is stored. Its progress then says how far the list is whole.

- Two machines that hold calls to each other would wait on each other's progress, one call a round. So a probe that holds calls, or has news, also states that time outright.
- An ended run's progress is the end of a window, which the next run has yet to watch. It is not believed.
- A restart would replace the list while others still wait for it, so the probe saves it as it stops. A call in the gap is lost, with a notice, and not drawn to the machine.
- A node port changes its backend at each call. The list takes one change a second, as in 0.3.0, so a port that leads to several services splits its calls roughly. The list of ports was exact there.

## Which calls wait

A probe can't tell a machine's address from a pod's, and holding everything would make the whole map 5 s later.

| Hold | Problem |
|---|---|
| Listed ports | A list again, and Docker's ports are anywhere |
| The first calls to each socket | Pods come and go, so every probe would always be asking |
| Port numbers that some machine forwards | The first calls to a new one are wrong |
| **Those numbers, numbers new to the probe, and new sockets that it calls with its machine's address** | What is left is a socket that was direct and begins to be forwarded, and a pod that is not masqueraded calling a familiar number that nobody forwarded before. Those calls end at the machine, and get a notice afterwards |

The first call to a new number showed after 6.6 s, and to a machine's own port after 12.6 s, since it waits for that probe's progress. Later ones took under a second.
A call that does not wait costs the probe about 150 ns more (`BenchmarkCallThatDoesNotWait`). The check that each probe already makes carries a digest of the forwarded
numbers, so a fleet with none asks nothing more once it has started.

These are single runs, on a shared VM with a load of about 30 on its 32 cores. Not measured: a large fleet in which most machines forward or call such ports. Each of
those stores its description every 3 to 10 s, and each caller makes an HTTP request as often.

## A fleet that starts together

We took the first calls' queries for a small cost. But every port is new to every probe, so all 20,000 ask at once, over HTTP. At first each also stored its description
every round (cured in 814abee), and kept its connections, which used up the nodes' files (a91f468). Neither cure was measured alone.

Since then `BenchmarkFleet` has passed once with 3,510 callers a machine, at a load of about 65, and failed once, at 395. With any pod calling any machine it failed both its runs, at
loads of 90 to 190: nearly every probe wrongly said that a caller had no probe. That case passed twice before this change, and failed twice, once at a load of 100. With the
probes on four machines of their own, both cases passed at their first try (c54142d). A start still opens and closes 48,000 connections in 30 s. On one machine that also nears the
limit of local ports, which may be the cause there. Sending these queries on the flow stream would spare some of them.

## A test that was bent

To pass with the list of ports, the fleet's test had stopped masquerading TCP 30000 to 30999, and another test called the wrong edge expected. Both are undone.

## Matching by connection

Release 0.4.0 gave a call the backend nearest in time, and testers found eleven bugs in that ([agents-8](bugs/agents-8.md) is the plainest). The sections above describe it.
Now the port's machine states a mark for each call, and the caller's probe asks for its own marks.

| Mark | Why |
|---|---|
| A handshake's sequence number | No NAT changes it, a resent SYN keeps it, and it needs no conntrack entry, which a refused call has lost |
| For any other sample, a hash of the caller's socket between the machines | The two machines may sample different packets. So a datagram that only one sampled is followed only if the samples on either side agree |

Two calls with one mark and different backends give a notice. A statement holds 12,000 marks. Past that the oldest are dropped, first from ports with one backend, and only their times are kept. A call with no
mark is followed if all such calls near it went to one backend. So a Docker port has no limit on its rate, and a NodePort with several pods has one.

A call that can't be matched now ends at the machine, where some were dropped before. A probe of 0.4.0 leaves backends out, so a new one does not take its word. An old one still takes a new one's, as roughly as before.

| Cost | |
|---|---|
| A fleet with no published ports | 5 bytes more in each description. A probe still asks at most about once for each of a node's readings |
| A machine that forwards | 5 bytes for each call that it keeps, in place of about 30 for each port and second. It stores that as often as before |
| The worst case | 64 KB a machine, as before, but ordinary traffic can now reach it. The nodes' budget for descriptions bounds the sum, and a machine that is refused halves its marks, down to 500. With 256 MiB and 20,000 machines that all forward, that leaves each about 2,400 |

These are worked out, not measured. `BenchmarkFleet` has not been run on this change.

In single runs, 20,000 calls in 25 s through a NodePort whose pods were being replaced were exact, with no notice. So were 150 calls through a Docker port from a probe of 0.4.0, to an old probe and to a new one.

## Fine points of following a call

A call to another machine's NodePort, or to a port from Docker's `-p`, is one edge from the caller to the container, masqueraded or not. It needs
no setting. The probe on that machine tells the cluster where the port led each call, under a *mark* that both machines know: a handshake's sequence number, or else a hash of the
caller's socket as it is between them. The caller's probe holds the call until it has [asked](../api/forwards.go). That takes a few seconds, and its progress waits too. Meanwhile a witness shows the call as it was dialled.
Each of the three steps is taken every 2 s, or every 10 s with 20,000 probes.

Once a call has got through to a socket that is not forwarded, calls to it wait no more. Until then a call to an address in `--probed` waits if it is
masqueraded or the machine's own, if some machine forwards that port number, or if the probe has not called that number before. If the address is no probed machine's own,
it waits only for the last step. If the address has moved, and no machine has lately forwarded that socket, a call does not wait for the one whose probe has gone quiet.

A call that can't be matched ends at the address that was dialled, with a notice:

| If | Notice |
|---|---|
| It did not wait for that machine, and was forwarded. Later ones wait, once the probe has [asked again](../docs/probe.md#which-probe-reports-a-call) | `flows_lost`, and mostly `probe_blind` |
| That machine's probe is not running, did not see the call, has not answered in a minute (or more with a long `--sweep`) while the cluster is up, or is of release 0.4.0 | `probe_blind` |
| The caller's probe was cut off for over a minute, or holds 131,072 calls already | `probe_blind` |
| The port has several backends or the call failed, and its machine took 12,000 more calls through published ports before the caller's probe asked. The busiest port is hit first. The number is lower while the nodes are short of memory for the probes' descriptions | `probe_blind` |
| The container is in a [network](../docs/addresses.md#networks) that is not the caller's | `probe_blind` |
| The address is not the forwarding machine's own, or is outside `--probed` | `probe_blind` |
