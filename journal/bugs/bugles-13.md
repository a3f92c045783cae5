# bugles-13: a copy whose turn had lapsed never sent what it had saved

**Found by** a tester, as bugles-13.

**Showed.** A job that ran while the map was down had no lease, though the first copy could reach the map again.

**Cause.** The copy took the progress that it had tried to state for delivered.

**Fix.** It falls silent only once a map has taken its progress.

**Test.** `TestACopyWhoseTurnHasLapsedSendsWhatTheMapHasNotTaken` in `agent/internal/ledger`.
