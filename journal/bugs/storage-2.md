# storage-2: a block that the disk could not read was not damage

**Found by** a tester, as storage-2.

**Showed.** After EIO on one node no window settled anywhere, while all said healthy. In the newest log file it made the node exit at every start.

**Cause.** Only a failed checksum or a missing file counted as damage.

**Fix.** The file layer marks a read, open or listing that fails twice, 20 ms apart, with EIO, EBADMSG or EUCLEAN as damage, for every kind of file.

**Cost.** A device that fails reads for longer and then takes writes costs its node a rebuild.

**Test.** `TestOnlyAReadThatTheDiskFailsTwiceIsDamage` in `internal/cluster/platform`, and `TestALogThatTheDiskCannotReadAtAStartIsReplaced` in `internal/cluster/replica`.
