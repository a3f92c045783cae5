# deeds-14: a takeover changed owners that nothing in the fleet had changed

**Found by** a tester, as deeds-14.

**Showed.** An orphan lost its name, an outside endpoint's calls went to an old static line, and a range came into conflict with `--scope`.

**Cause.** The standby had only a list to go by.

**Fix.** [It watches while it waits](../standby-source.md#the-standby-watches). The first two remain for a lost directory, and for a standby that started after the edit.

**Test.** `TestACopyThatHasStoodByGoesOnWithWhatItHasSeen` in `agent/internal/ledger`. `test/known/deeds/standby-changes-owners.py` passes as it was, and shows the remainder with `late`.
