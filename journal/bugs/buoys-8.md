# buoys-8: undoing `--cluster` marks exact windows with `flows_lost`

**Found by** a tester, as buoys-8.

**Showed.** Final, exact windows gained `flows_lost` when the probe came back under its former name.

**Cause.** The time between a source's runs gets that notice.

**Fix.** As a run ends, the probe records how long it has had other names since each former one. A name that comes back first sends an empty run for that time.

**Cost.** A small file, and up to 3 s at such a start. The notice still comes if the cluster is away then, and for the time of a last run that was killed.

**Test.** `TestProbeThatTakesANameBackMarksOnlyTheTimeThatItDidNotWatch`.
