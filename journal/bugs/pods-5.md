# pods-5: a retired source stated progress before its leases were back

**Found by** a tester, as pods-5.

**Showed.** The source returned while the map was slow. All the time since its retirement was final as unattributed.

**Cause.** It kept watch during the greeting, and sent those rounds with their progress before it acted on the retirement.

**Fix.** It acts on the retirement first, and sends nothing while its leases are withdrawn. A reading found that a source that came back from another map acted on an old retirement again. It now goes back no further than that map's progress.

**Cost.** None.

**Test.** `TestRetiredSourceStatesNothingBeforeItsLeasesAreBack` and `TestOldRetirementIsNotActedOnAgainAfterAnotherMap`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
