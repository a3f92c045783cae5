# probe-6: calls that a full conntrack table or a raw rule dropped were missing

**Found by** a tester, as probe-6.

**Showed.** 20 calls timed out, and the map had no edge, no failure and no notice.

**Cause.** The first copy was made just after conntrack. The `raw` table and conntrack itself come earlier, and both drop packets.

**Fix.** The first copy is made at priority -350, after fragments are put together and before both.

**Cost.** What a `raw` rule drops, such as a flood, is now copied and reported as failed calls.

**Test.** `TestCallsThatAreDroppedBeforeConntrackFail`. The tester's script covers the full table.
