# inputs-19: an import that was given up left no notice

**Found by** a tester, as inputs-19.

**Showed.** After `sources retire`, windows were final with 60,000 of 4,000,000 calls.

**Cause.** Retiring marked nothing, and unsent batches leave no gap in `seq`.

**Fix.** Retiring an unfinished import's flow source puts `flows_lost` on the open windows that it has watched. Entries of 0.4.0 replay as before.

**Cost.** The notice stays if the import is finished later.

**Test.** `TestAnImportThatIsGivenUpMarksWhatItWatched` in `internal/ingest/flowlog`.
