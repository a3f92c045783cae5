# ferries-2: a page stays after a Service is switched back

**Found by** a tester, as ferries-2.

**Showed.** A Service was switched to pods that were not ready, and back. All calls succeeded, and the page stayed for the 7 minutes that were watched.

**Cause,** by reading. Since [bugles-12](bugles-12.md) the rejected calls page for the name that the Service then led to. The repair sends them to another name, so the first sees no good call, and it still has an address.

**Open.** Before, nothing paged at all, which was worse. `go run ./test/known ferries-2` shows it.
