# cellars-5: flows that never came left no notice in windows that had closed inside

**Found by** a tester, as cellars-5.

**Showed.** An abandoned import, a missing batch and a probe that died left final windows with no warning.

**Cause.** Each notice was cut off at the inner closed mark.

**Fix.** [They go by the late mark](../late-mark.md).

**Test.** The tests `...WindowsThatParkedFlowsKeptOpen` in `internal/ingest/flowlog` and `internal/leases/control`.
