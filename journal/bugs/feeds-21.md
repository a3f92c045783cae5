# feeds-21: a row whose end was moved later was ignored if the old end had settled

**Found by** a tester, as feeds-21.

**Showed.** The import exited 0, and its flows were final as unattributed.

**Cause.** The import counted on a too-late verdict, but the acquire was a repeat.

**Fix.** It is refused, as when the old end is not settled. Acquiring again would be a guess: the cluster's release may be an early one that the table lacks.

**Test.** `TestARowWhoseSettledEndIsMovedLaterIsRefused` in `test/e2e`.
