# clients-4: one name of a field hid another

**Found by** a tester, as clients-4.

**Showed.** With a `type` column, a firewall's `action` was ignored, and denied calls were final as good.

**Cause.** Only the best-ranked name of each field was kept. The same hid `expires_at` behind an empty `released_at`, a `netmask` behind `ports`, and a true `reply`.

**Fix.** Every column of a verdict, an end, a reply mark or a refused field is read.

**Cost.** Some files that were misread are now refused. A file whose verdicts were hidden gets another id, so it must not be imported again into a cluster that has it.

**Test.** `TestNoNameOfAFieldHidesAnother` in `internal/tools/records`, which fails without the fix.
