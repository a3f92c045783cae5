# borders-6: final windows changed when a region was rebuilt empty

**Found by** a tester, as borders-6.

**Showed.** They were final and whole again, without that region's flows.

**Cause.** Nothing recorded that the peer's new cluster had none of the old one's history.

**Fix.** Rule 5 of [what a copy carries](../what-a-copy-carries.md). The rebuilt region learns of it from the others' shares. If it was not retired first, answers are whole for the moment before its first page is read.

**Test.** `TestTimeThatARebuiltRegionHasLostStaysPartial` in `test/e2e`.
