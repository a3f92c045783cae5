# clients-6: an import moved the progress of a live lease source

**Found by** a tester, as clients-6.

**Showed.** An imported row named a source whose progress was inferred, and 10 minutes behind. Its progress jumped, its next event was too late, and the previous tenant was final.

**Cause.** The cluster inferred progress from the times of any events under the source's name.

**Fix.** A lease request may say `events_only`, and then changes neither progress nor state. A source that it creates has ended, with no progress. The import sends all events of named sources so, and its own source ends at the newest of them.

**Cost.** A lease request has one more optional field. The import no longer lists the sources, so it needs no admin token for that.

**Test.** `TestEventsThatAreSentOnASourcesBehalfLeaveItsProgressAlone` in `internal/leases/control`, and `TestEachImportHasALeaseRunOfItsOwnAndSpeaksForNoOtherSource` in `internal/tools/importer`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
