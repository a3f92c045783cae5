# loads-known-two-feeds: one observer's calls count twice under two feed names

**Found by** a reading, and shown by a tester as loads-known-two-feeds. It is open.

**Showed.** Five rows, four of which a feed had, were imported under another name. 65 calls counted as 69.

**Cause.** Different feeds add up, and the cluster keeps a digest of each import, not its rows.

**Why no rule on the rows helps.** In one history a firewall's log is cut in two overlapping files, and the second gets another feed's name by a slip. In the other, two machines behind one address each log a call in the same second, with no source port.
The files and the commands are the same, and the truths differ. The name is the only fact there is. A file that begins with all of another feed's import is refused already.
Rows with source ports and fine times could be told apart, if the cluster kept a hash of each row. That was not tried.

**Test.** Its script in `test/known`, which is expected to fail.
