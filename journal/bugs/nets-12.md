# nets-12: `cp -a` beside a static file during a stop leaves that stop to nobody

**Found by** a tester. It is the cost of the fix of [doubts-4](doubts-4.md), and stays.

**Showed.** 18 of 18 calls were unattributed, with `leases_unwatched`, though the file was not touched.

**No fix.** In one history the directory's times are set by a copy, and its parent changes. In the other the directory is moved away, another takes its place, and it is moved back. All their times can be the same, so the answer claims neither.

A tester then showed the same for two directories further up (heirs-12). `test/known/pods/left-open.py busy-directories` is expected to fail.

`TestRestoreBesideAgentsThatKeepTheirDirectoriesLosesNoOwner` once left its static lines to nobody, under a busy `$TMPDIR` with no sticky bit. By reading, that is this bug, which `/tmp` does not bring about. It was not reproduced.
