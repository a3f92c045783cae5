# k-35: a cloned probe's progress closed its namesake's windows

**Found by** a reading of the manual, as k-35, and then shown by a tester.

**Showed.** Two machines sent under one source name. One was away for 30 s, and its flows were late, with no warning before.

**Cause.** A source's progress is that of its furthest run, since runs were taken to follow each other.

**Fix.** The log keeps when it first heard each run. Two runs that have each spoken of a time after the other was first heard were at work together, which no spool or delayed request can imitate. The one that is behind then holds its own windows for `silence`, and marks those that close without it for `mass-silence`.

**Cost.** After an overlap, a run that is killed costs one such wait and notice. Two replays of old times under one name are not noticed, and nor is a run that stops within a second of its namesake's start: those are the requests of a restart. A token is still for a role, and not for a source.

**Test.** `TestNoRunsProgressClosesTheWindowsOfItsNamesake`, on generated histories, and `TestAKilledRunsSpoolMakesItNoNamesake`, in `internal/ingest/flowlog`.

**Many namesakes.** A tester found, as waits-6, that only the newest 16 runs were awaited, which bounds the comparisons. If those show a namesake, all earlier runs at work are now awaited too. The test is `TestTheFirstOfManyNamesakesHoldsItsWindows`.
