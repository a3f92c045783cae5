# tides-11: a loss that a paused node held up was not marked up to its clock

**Found by** a tester, as tides-11.

**Showed.** A request with `lost` waited 3 s at a paused node. The windows up to its `clock` had no notice.

**Cause.** Such a request's offset is not stored, since it proves nothing of its sender's clock, and the loss was then taken to have no clock.

**Fix.** It is marked up to the cluster's clock, which its own was behind.

**Cost.** The time of the pause is marked too.

**Test.** `TestALossThatANodeHeldUpIsMarkedUntilItCame` in `internal/ingest/flowlog`, which fails without the fix.
