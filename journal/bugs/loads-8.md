# loads-8: short rotated captures lost calls under `--skip-covered`

**Found by** a tester, as loads-8.

**Showed.** With a rotation every 4 s, 60 of 84 calls were final, with `flows_lost`.

**Cause.** A capture that is not in the command covers its whole last window, and the new capture's flows there were skipped.

**Fix.** Flows after the covering imports' own times are refused, and the error names the capture to add. The manual asks for all that reach into the window.

**Cost.** A command that lost calls with a notice now fails.

**Test.** `TestACaptureThatGoesOnInAnAbsentOnesWindowIsRefusedAndNotSkipped`, and `TestSkippingTheRestOfAWindowIsRefused`, which asked only for the notice before, in `internal/tools/importer`.
