# Where the fleet breaks

## The questions

The judge and the control log have changed much since [the third table](where-the-time-goes.md#the-third-table). One machine of 32 cores can't play the fleet load, which needs 96 for its nodes and about 40 for its probes. So:

1. Where does the time go now, on 24 machines of four cores?
2. What gives way first as the rate, leases, readers, failing paths and hot keys rise, one at a time? Does it recover, and are the final windows exact?
3. Why does the judge's lead leave its node for seconds?
4. After the work on speed: what is left in that table, and how many answers are right through a drain, a cut and a reboot, with a node down in each region?
5. Is memory level over an hour at the Kestrel load, on nodes of 4 GiB? The one machine has no room for that beside its other work.
