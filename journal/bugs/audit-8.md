# audit-8: a node that could create no files was called healthy, and stopped every backup

**Found by** a tester, as audit-8.

**Showed.** One disk ran out of inodes. That node sealed no history, and `leasemap backup` failed through all three nodes, while each status was healthy.

**Cause.** A disk was judged only by its free bytes. Each writer logged its own failure, and the node kept its leads, on which a backup needs a file.

**Fix.** All of a node's files are created through one place. After any failure there, it tries to create 16 empty files each second. While that fails, whatever the error, status names the node and the error, and the node hands over its leads.

Rejected: counting inodes as space, which misses quotas and permissions. Trying a sound disk too would add writes to every node for the sake of a few seconds.

**Cost.** A field in the roster. The fault is known only from the first file that the node needs, so if that is a backup's, that backup may fail.

**Test.** `TestANodeThatCannotCreateFilesIsNamedAndLeadsNothing` in `internal/node`.
