# legs-4: retiring a probe that never came excused every silent middlebox

**Found by** a tester, as legs-4.

**Showed.** A gateway gave up on its only backend, and nobody was hit.

**Cause.** Declaring a source erases its progress, so one with none was taken to have reported until it was retired.

**Fix.** Its runs were on record all along. The list of sources now gives how far they had got, as `reached`, and that is judged as any stopped probe's progress is.

**Cost.** One more field. A log that release 0.5.0 leads does not give it, and the old rule then holds.

**Test.** `TestARetiredProbeExcusesASilentGatewayOnlyIfItEverReported` in `test/e2e`, which fails without the fix.
