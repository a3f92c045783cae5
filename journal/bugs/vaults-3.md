# vaults-3: after two lost disks, the runbook's export left out half of the final history

**Found by** a tester, as vaults-3.

**Showed.** On five nodes, `export --since 30d` lacked whole shards that the survivors had. It was marked `partial`.

**Cause.** The range took in open windows. Shards with no quorum lack the others' latest corrections there, and an answer leaves out the parts that disagree, so as to count no flow twice.

**Fix.** The runbook ends the export at `final_before`, where no correction matters. That saved all 200 edges, from each survivor.

**Cost.** The open windows take a second export, which may be partial. Survivors that were restarted still give only a part, so the runbook says to leave them running.

**Test.** `test/known/crews/survivor-export.py 5`, which now follows the runbook's new step. No code changed, so there is no Go test.
