# old-8: at the full load, one slow node delayed new edges by up to 130 s

**Found by** a reading of the manual, as old-8.

**Showed.** On three 4-core VMs with TLS, under release 0.3.0's rule for slow nodes. [Six runs on one machine](../docs/performance.md#on-one-machine) at 85262fb were all exact, and five met the limits. With `cpu-25`, new edges took up to 12.6 s and 679 batches were refused.

**Cause.** Not found. The machine's load rose to 71 around that run, so it may be the machine's doing. It has been run once.

**Fix.** None has been tried.

**Test.** `leasemap bench --fault cpu-25` at the full load, which exits with 1 when it misses the limits.
