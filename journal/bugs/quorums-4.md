# quorums-4: an announcement that was dated far ahead hid later ones

**Found by** a tester, as quorums-4.

**Showed.** A probe was announced a day ahead, retired, and announced at the right time. Its windows became final without it, with no notice.

**Cause.** A flow log ignored any `since` up to the greatest that it had had.

**Fix.** A time that is still to come hides no other. The log keeps such times apart, so that repeating one changes nothing.

**Rejected.** Refusing the request would let one kubelet's clock stop a whole source. Leaving the announcement out would await nobody.

**Cost.** One more time for each announced source, and up to 16 that were ahead. Beyond those, a repeat may be awaited again.

**Test.** `TestAnAnnouncementThatIsDatedAheadHidesNoOther` in `internal/ingest/flowlog`, which fails without the fix.
