# strays-5: a restart of the source took watched time from pods

**Found by** a tester, on a real API server.

**Showed.** One pod was deleted by force shortly before or after a restart, and lost up to a delay of its own past.

**Cause.** The strays were saved as one time with no names. A new shade was also joined to that of the first listing, however old.

**Fix.** Up to 100 strays are saved by name. A shade that ended before the stated progress is replaced.

**Cost.** Up to 17 kB a round. With more strays a restart acts as before.

**Then.** Two pods of different services that ended while the source was stopped still shaded each other. Their exits were not seen, so either may have followed the other, and no rule in the book can tell. So the exits are now fetched. Each round saves the resource versions of its pods and controllers. A restart lists at exactly those, watches up to the present, and lists again, as after a time with no answer. If the API server no longer has that history, the restart is unwatched time as before. It costs a second list at each start, and up to 10 s before the first snapshot.

**Test.** `TestRestartDoesNotTurnAPodsStrayAgainstIt` and `TestShadeThatIsPastJoinsNoNewOne` in `agent/internal/kube`, with `TestRestartMissesNoPodWhileTheStoreHasItsHistory` there and `TestCursorOutlastsARestart` in `agent/internal/ledger`.
