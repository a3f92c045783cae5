# lamps-9: a dead service's page resolved when another region saw its metrics port recover

**Found by** a tester, as lamps-9.

**Showed.** Its one caller had stopped trying, and its own port never answered again.

**Cause.** The first fix of [borders-16](borders-16.md) took any recovery of the service.

**Fix.** The record that recovered must have had bad calls at each of the abandoned record's ports.

**Test.** `TestAPageStaysWhateverAnotherRegionSeesOfANamesakeOrAnotherPort` in `test/e2e`.
