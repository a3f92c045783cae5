# The conntrack probe

## The problem

A flow is charged to whoever held its addresses at its time, so a wrong time draws a false edge. Conntrack entries outlive their workloads, by up to five days for TCP, and its events mostly carry no time.

## When a connection opened

The library's listener hands over events with no sign of how long they queued, and ends at the first overflow. A paused probe would stamp old events with the present. So the probe reads the socket itself and uses the library to decode. It notes when the queue was last empty, which bounds each event's age, and counts an event as lost if that is over a second. Linux 6.14 added a time to events, which is used where `nf_conntrack_timestamp` is on. The socket's own drop counter gives the exact number that overflowed: in the test, 200 connections into an 8 KiB buffer come out as flows and losses that sum to 200.

## Long connections

| Option | Problem |
|---|---|
| Report every entry at each sweep | An idle entry is charged to the address's next tenant |
| Report entries whose counters rose, at the time of the sweep | A pod can send, die and be replaced between two sweeps |
| Work the last packet's time out of the timeout | The full timeout depends on state that the dump does not show |
| **Report them at the time of the sweep before** | Up to 5 s early, but the opener surely held its address |

Counters exist only on entries made after `nf_conntrack_acct` was turned on, and it is off by default. Requiring it would have hidden the oldest connections, which tend to be to databases. For TCP, a timeout that has been reset shows activity just as well.

## Direction

When the kernel meets a connection midway, it takes the first packet's sender for the opener. Its source marks such entries as liberal with no window scale. They are reported as lost, not drawn.

## Wrong guess

Calling `Lost` after a restart seemed enough for a notice. A test that killed the cluster and then the probe got the right counts, but the notice was on the window of the restart, and the window of the missed calls was final with none. The notice has to reach back to the source's previous progress, and so the client must not state progress ahead of the report.

## Measured

With each of three nodes paused and then killed in turn, 4,860 real connections through NAT gave a final edge of exactly 4,860. The probe's greatest rate has not been measured.
