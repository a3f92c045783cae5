# cellars-8: a scratch file that was cut short stopped a copy of a shard

**Found by** a tester, as cellars-8.

**Showed.** Its windows never became final, and status was healthy.

**Cause.** The short read gave `io.EOF`, which was not taken for damage.

**Fix.** It is, so the node stops, and a restart rebuilds the window.

**Tests.** `TestASpillThatIsCutShortIsDamaged` in `internal/count/shard`. The script that showed it passed too, and is deleted.
