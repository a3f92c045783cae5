# feeds-24: a capture of lost events alone left no notice

**Found by** a tester, as feeds-24.

**Showed.** The other captures' windows had no `flows_lost`.

**Cause.** A loss is placed by its file's flows.

**Fix.** Such a capture is refused.

**Test.** `TestACaptureOfLostEventsAloneIsRefused`.
