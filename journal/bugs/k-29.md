# k-29: the help's example dropped Hubble's warnings

**Found by** a reading, as k-29.

**Cause.** The example in `leasemap import --help` piped only Hubble's standard output. Unreachable nodes are reported on its standard error.

**Fix.** It keeps both, as the manual's example does. That cost nothing.

**Test.** `TestExampleOfAnImportKeepsHubblesErrors` in `cmd/leasemap`.
