# quays-4: a backup through a node with a hung disk had an old `taken_at`

**Found by** a tester, as quays-4. Release 0.5.0 has it too.

**Showed.** The backup was dated 45 s before it was taken, though its content was current.

**Cause.** The date was the serving node's last news of control.

**Fix.** It comes with control's part, from that group's leader.

**Cost.** None.

**Test.** `TestABackupThroughANodeThatIsBehindHasThePresentDate` in `test/finality`.
