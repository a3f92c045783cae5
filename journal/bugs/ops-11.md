# ops-11: disks that open windows had filled stayed full

**Found by** a tester, as ops-11.

**Showed.** The probe that held finality was retired, and no window closed, so ingest went on refusing.

**Cause.** Closing paused while any log refused, for the sake of senders that it did not know of.

**Fix.** A leader remembers the earliest time that a refused batch, or a waiting stream, may have flows for. It does so for `outage-pause`, and at least 30 s. While it is full, windows before that time close as the sources allow. A new leader first listens for as long, and refusals that it can't see (a gap, a failed count, rationing) pause this as they pause closing.

**Rejected.** Closing up to what the awaited sources have passed would close on a probe whose first batch was refused. A replicated minimum over the whole outage never forgets a batch that has since got in.

**Cost.** Closing trails a backlog by 5 to 10 minutes while the disks are full. Reports and counts have a field more. The tester's script needs ops-8 to get all its batches in, so it was run with a load that stops once it is refused. Someone else checked that: its verdict is the same, it shows the bug in 0.4.0, and the first script now never reaches its check.

**Test.** `TestFullDisksCloseTheWindowsThatNoRefusedSenderNeeds` in `internal/node`.
