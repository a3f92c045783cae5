# porches-3: a source whose volume had been full never sent again

**Found by** a tester, as porches-3.

**Showed.** With `--turn` and a backlog of 200,000 revisions, it stayed silent after the volume had been grown.

**Cause.** Its turn had lapsed, and it took progress that it had failed to save for delivered, so it never tried to save again.

**Fix.** That of [bugles-13](bugles-13.md).

**Test.** That one's. The tester's script passes.
