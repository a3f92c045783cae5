# excerpts-17: an import that an unreleased build began keeps its hold

**Found by** a tester, as excerpts-17.

**Showed.** An import that 7dcf193 began, run again by a later build, exits with 0 and leaves the old mark's hold. It was run once.

**Cause.** The mark's name has changed.

**Fix.** None is needed: no release wrote such marks, and an import that 0.4.0 began is finished.

**Cost.** None.

**Test.** None.
