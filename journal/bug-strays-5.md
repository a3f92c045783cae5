# strays-5: a restart of the source took watched time from pods

**Found by** a tester, on a real API server.

**Showed.** One pod was deleted by force shortly before or after a restart, and lost up to a delay of its own past.

**Cause.** The strays were saved as one time with no names. A new shade was also joined to that of the first listing, however old.

**Fix.** Up to 100 strays are saved by name. A shade that ended before the stated progress is replaced.

**Cost.** Up to 17 kB a round. With more strays a restart acts as before. Two pods of different services that end while the source is stopped still shade each other: their exits were not seen, so either may have followed the other.

**Test.** `TestRestartDoesNotTurnAPodsStrayAgainstIt` and `TestShadeThatIsPastJoinsNoNewOne` in `agent/internal/kube`.
