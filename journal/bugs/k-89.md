# k-89: a fleet that fits in three nodes' open files stalls when one dies

**Found by** a test of scale, as k-89.

**Showed.** With 40,000 probes and 20,000 files a node, a death delayed new edges by 73 s. With 1,430 probes and 1,400 files, finality stood still from the death on. With 4,000 files, or 800 probes, it went on.

**Cause.** Each probe keeps a stream, and the survivors' files allow fewer than there are probes. The rest are refused, and windows wait for them. Answers warn with `sources_behind`, and status names the limit.

**Fix.** No batch is refused for want of files. A stream that finds all places at work taken has its batches answered, and then ends, so the few spare places serve the rest in turn. While they do, a new connection keeps its place for 250 ms, and the next ones wait in the kernel's queue. Released probes need no change.

**Tried.** Only taking the batch, and leaving the stream to be ended by the next connection. Finality was still 62 s behind, probably since the probes that were left out ended each other's connections before any was answered.

**Cost.** Those probes pay a handshake for each batch, and other new connections queue with them. So status still says when the files are too few. Nothing changes below that. It was not run with TLS or with 40,000 probes.

**Test.** `TestAStreamWithNoPlaceEndsOnceItHasItsAnswer` in `internal/serve/stream`, and its script in `test/known`.
