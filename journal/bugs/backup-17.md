# backup-17: an import that ran across a restore said that all was in

**Found by** a tester, as backup-17.

**Showed.** The cluster was replaced by a restore during an import of 1,500,000 flows. The import exited with 0, and the windows were final with a fraction of them, all unattributed.

**Cause.** The importer never compared one answer with another.

**Fix.** It reads `cluster_id` from the routing before it begins, and before and after it ends its sources, and from each lease answer. If that changes it starts over, once. What the new cluster already has counts as a duplicate.

**Cost.** Three small requests. A cluster that is replaced and put back between two of these checks goes unnoticed.

**Test.** `TestImportStartsOverAtAClusterThatReplacesTheFirst` in `internal/tools/importer`, with and without lease events.

**Replaced and put back.** A tester showed the remainder on 0.5.0: a cluster that stood in between two of the import's checks took 320,000 to 480,000 of 3,000,000 flows, and a rerun said that all were there.
The fix is from [the work that was set aside](../set-aside.md): every request of an import names its cluster (`Client.Pin`), and the checks between steps are deleted. More checks between batches were rejected, since some gap always stays.
That also ends the hang of an import that was at work during a restore. It costs one request a second. `TestNothingIsLostAtAClusterThatIsReplacedAndPutBack` and `TestAClusterThatReplacesAnotherGetsNoFlowBeforeTheImportBeginsThere` show it.
