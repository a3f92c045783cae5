# wires-9: a mistake in the static file took a host's address away, back to when it was made

**Found by** a tester, as wires-9.

**Showed.** A host's address rotated while another line had a typo. Once that was mended, the calls made to the old address while the name still had it went to `0.0.0.0/0`.

**Cause.** No snapshot was taken during the mistake, so the address ended at the last good one, and the new one began only at the mending.

**Fix.** The source goes on taking snapshots of the last good lines. They follow the hosts' addresses, but state no further progress, and a line still counts only until it was last read.

**What stays.** If the source is stopped during the mistake, the addresses that a host gives up meanwhile still end where the mistake began.

**Cost.** None.

**Test.** `TestHostIsFollowedWhileTheFileHasAMistake` in `agent/internal/static`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
