# bugles-3: a dead proxy never paged if its relays had failed first

**Found by** a tester, as bugles-3.

**Showed.** Its three sound backends paged for an hour, and it did not.

**Cause.** The fix of [sprints-10](sprints-10.md) took relays that had failed once for relays that fail.

**Fix.** That of [bugles-8](bugles-8.md). The backends still page until their idle hour ends, as for any burst whose caller stops. If no other caller reaches them, nothing shows them sound, and only they page.

**Test.** `TestAServiceThatAnswersOthersTakesNoPageFromAVictimThatHasStoppedTrying` in `internal/outage`.
