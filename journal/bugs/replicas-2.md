# replicas-2: status was healthy while another node's disk was full

**Found by** a tester, as replicas-2.

**Showed.** Only the full node's own status told, so a rolling restart went on and ingest stopped.

**Cause.** Disk pressure never reached the roster.

**Fix.** Each member reports it there, and every node lists it as a problem. The forecast of how long the disks last is unchanged.

**Cost.** One roster entry for each change.

**Test.** `TestEveryNodeNamesAFullDisk` in `internal/cluster/replica`.
