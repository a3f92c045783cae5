# cellars-3: a node with a damaged draft was never repaired

**Found by** a tester, as cellars-3.

**Showed.** After a silence that outlasted `fine-retention`, status said for good that no other node had given a copy.

**Cause.** The peers had sealed the minute again, summed its hour and deleted both. A replica took their hours in place of lost detail only while it had no drafts.

**Fix.** It takes them for drafts too, once its own windows are resolved. It also asks for the next lost minute at once: at one a second, a node that had lost all its drafts still failed the script. Asking for a whole snapshot would end more cases, but was not built.

**Tests.** `TestADraftThatPeersHaveSummedIsMadeUpByTheirHour` in `internal/count/shard`. The script that showed it passed too, and is deleted.
