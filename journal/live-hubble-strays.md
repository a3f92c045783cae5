# Strays, refusals and meshes in a Hubble stream

## The problem

An import judges each window of a connection by its earlier ones, and ties ICMP errors to calls. The follower runs the same reduction on the last 30 s, and had neither the fields nor the memory for those rules. A test that plays calls with a known truth (refused, ignored, closed, cut off, left to a next tenant) failed at its first seed.

## What the reducer keeps

| Option | Why not, or why |
|---|---|
| Every window of an open connection | It grows for as long as the connection lasts |
| A summary on the connection, and a mark on the windows that it sums up | The saved memory is a first file and gains. Loading those would mix a later summary with earlier windows |
| **Only the windows without which the standing would differ, and a table for the connections that are no longer held** | The windows need no new state, and the table is saved only with a first file, so it always fits what is loaded |

The first version of the table kept only pods and FINs. The test showed that a drop, which has no direction, then made an undirected record where an idle connection had been cut off. So it keeps the direction too. Connections that had a FIN have a table of their own, so short calls push out none that is open.

A window with traffic from one end now waits for its end, since a reset may follow. A SYN that is alone when its window closes fails, unless events are missing then.

## A Cluster Mesh

Each cluster's Relay serves the nodes of all, so two followers counted 100 calls as 200.

| Option | Why not, or why |
|---|---|
| One follower for the mesh | Relay lists the other clusters' nodes even where it can't reach them, which left a lasting notice. Nothing would stop a second follower |
| Only the own cluster's nodes | Both clusters' nodes see a call between them |
| **That, and a call belongs to the cluster of its calling pod, or else of its callee** | Each follower decides alone, from a label that every pod has. The other sends a witness |

A follower that can't tell which cluster is its own stops with an error.
