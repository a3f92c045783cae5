# audit-8: a node that can't create files is called healthy, and stops every backup

**Found by** a tester, as audit-8. It is open, and the account is the tester's. A fix that it suggests has not been tried.

Another broken promise. It breaks H10 and R10 ("status names the node"), and Z1 under one node's fault. It takes an ordinary fault: one disk runs out of inodes.

After that the node can seal no history, and logs so. A minute later every node's status is healthy, with no problem or trouble. `leasemap backup` fails through each of the three nodes, since that one keeps its leads. Status names the node only once its log's spare files are used up; under heavy load the cluster then worked round it, and it recovered when inodes were freed. With inodes to spare, the backups succeed. In a fault run, EIO on one node's `openat` stopped a backup too.

`Machine.warn` in `internal/count/shard/keeper.go` only logs, `FS.Space` counts only bytes, and `Donor.cut` in `internal/node/backup/donor.go` needs a file on the leader. I would report lasting write errors as the node's `Trouble`, and have it hand over its leads.

Script: `no-inodes.py`, which needs root.

**Test.** Its script in `test/known`, which is expected to fail.
