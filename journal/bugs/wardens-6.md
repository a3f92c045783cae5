# wardens-4, wardens-6 and wardens-8: 0.6.0's data, agents and flags did not work

**Found by** a tester and by the fixtures of 0.6.0, before the changes were released.

**Showed.** Nodes crashed on 0.6.0's data, and pages resolved (wardens-6). A log reader and nodes of different releases lost every line (wardens-8). `--cilium-config none` was refused (wardens-4).

**Cause and fix.** [Formats had changed under 0.6.0's numbers](../formats-after-0.6.0.md), and the flag's value had been renamed. It has its name again.

**Test.** `TestWhatReleasesStored/0.6.0` and `TestRollingFromTheLastRelease` in `test/upgrade`, and the Hubble command's tests.
