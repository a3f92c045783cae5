# k-89: a fleet that fits in three nodes' open files stalls when one dies

**Found by** a test of scale, as k-89. It is open.

**Showed.** With 40,000 probes and 20,000 files a node, a death delayed new edges by 73 s. With 1,430 probes and 1,400 files, finality stood still from the death on. With 4,000 files, or 800 probes, it went on.

**Cause.** Each probe keeps a stream, and the survivors' files allow fewer than there are probes. The rest are refused, and windows wait for them. Answers warn with `sources_behind`, and status names the limit.

**Left to try.** Have a probe whose stream is refused send by short requests. No fix was tried, so nothing was paid. Until then the nodes that may be left need a file for every probe.

**Test.** Its script in `test/known`, which is expected to fail.
