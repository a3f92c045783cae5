# Steps of any size

**The problem.** A group refuses an entry over 48 MiB, and nothing bounded a step. A test with 200 services that each scan a gateway's 65,536 ports, in one block and with one shard, had no flow counted: the step was sent again for ever. With 130 services the count fitted and its correction did not, so no window could settle. A handover of slots grows too, while windows are held open.

| Option | Why not |
|---|---|
| Bound a block's flows | A move carries every shard's deltas, and a proxy's rows go to each shard, so the bound would depend on the number of shards. A step's late batches would need a bound of their own. A log that had already stalled would stay so. |
| Split a step into numbered steps | Replicas number the steps, and only the leader knows their size. |
| Apply a step's parts one by one | Half a move would show, and so would half a late batch in a backup. |
| **Store pieces, and apply the whole** | Chosen. It is one mechanism for all three, and changes no step's number or meaning. |

Only the last was built. Pieces are 4 MiB, so that one also fits beside 32 MiB of batches in a group's 64 MiB of proposals, and is stored within the 2 s after which a step is sent again.

**On real nodes.** Three nodes with 64 shards took 524,280 flows to a gateway's ports, and then the leases that made their callers proxies. The correction was 126 MB. Release 0.1.0 never stored it. With pieces it showed within the 20 s that were allowed, also after the stalled cluster was upgraded. With 48-byte pieces, 400 simulated schedules passed.

**What it leaves.** A step is still worked out and applied in memory, so its size is bounded only by ingest's refusal at 8 million uncounted flows.
