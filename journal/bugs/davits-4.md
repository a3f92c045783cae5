# davits-4: replies with no source port passed if their server had a high port

**Found by** a tester of [the fix of k-39](k-39.md), as davits-4.

**Showed.** A log of which half was replies was imported, and its server was a confirmed caller. The server had port 50051, or the replies had a file of their own.

**Cause.** Only a row to a port under 32768 was taken for a call, and each file was judged alone.

**Fix.** Rows to high ports are calls too if those going back have 16 times as many ports. A command's files are also judged together.

**Cost.** A server on a high port still passes if each caller has few connections. Those are also the rows of peers that all listen on high ports.

**Test.** Two cases of `TestRowsWithNoSourcePortThatMayBeOneCallNeedTheUsersWord` in `internal/tools/importer`, which fail without the fix.
