# upgrade-10: a node's flag set an upgraded cluster's budget

**Found by** a tester, as upgrade-10.

**Showed.** A node with `--history-budget 100KB` joined a cluster that began with 0.2.0. The setting changed from `none`, and 9,000 of 10,000 final flows were deleted.

**Cause.** Those releases stored no budget, so a cluster without one took the first flag that any node offered, at any later time, unchecked.

**Fix.** No flag changes a running cluster. Taking the flag only if nothing goes at once was rejected: it would still delete later, on one node's word.

**Cost.** After an upgrade from 0.1.0 or 0.2.0 there is no budget until `settings set history-budget`. A node with the flag says in its log that it differs.

**Test.** `test/upgrade` starts every release's data with `--history-budget 1`, and checks the setting and all history.
