# admin-16: the runbook's remedy for `LeasemapLeaseTooLate` raised a critical alert

**Found by** a tester, as admin-16.

**Showed.** A source that stated 3 minutes less had `lease_source_behind` for good.

**Cause.** The runbook offered `--delay` and `slack` as alternatives, but a source is behind once it trails by well over the `slack`.

**Fix.** It says to raise both.

**Cost.** None.

**Test.** None; only the runbook has changed. The tester's script passes with `slack` raised too.
