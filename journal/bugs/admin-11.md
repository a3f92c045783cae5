# admin-11: in a planned move, the new cluster's windows lacked a late probe's calls with no notice

**Found by** a tester, as admin-11.

**Showed.** A backup was restored beside the old cluster, and two probes went over 40 s apart. The first made that time watched. The second's calls of that time had gone to the old cluster, and the windows were final without them.

**Cause.** A run's missing first batches were marked only from its `watching_since`, which senders move up to their last acknowledgement.

**Fix.** If a run's first 8 batches or more never come to a log that is under 25 hours old, the time from the log's start gets `flows_lost` too. An older log may have forgotten the run, so it marks as before.

**Cost.** The notice comes when the missing batches are passed over, after `silence`, and may be added to final windows. A run that really loses its first 8 batches in a log's first day marks more time than it missed. A probe that moves after over a day, or has sent under 8 batches, is not noticed.

**Since 0.5.1** any missing first batch does so. A tester had shown the rest on 0.5.0, with a probe that moved after 3 batches. With under 8 missing, the time begins at the run's announcement, and a source with an earlier run here has only its gap marked. An unannounced new probe that really loses its first batch in a log's first day is the same requests, and marks that much too. A probe that moves after over a day is noticed only if it was announced, as a silent one.

**Test.** `TestTimeBeforeARunMovedHereIsMarked` in `internal/ingest/flowlog`.
