# hosts-13: other calls between two services hide their undirected datagrams

**Found by** a tester, as hosts-13. [The fix of paths-1](paths-1.md) has the part that is mended, and the attempt that failed.

**Cause.** A shard drops an undirected row if its window has a flow on that hop. The caller is then named by that flow, and nothing says that it may have sent more.

**Left to try.** A new mark and kind of row that no flow drops, which would leave 0.5.0's windows as they are. It would also list a pair that one probe counts and the other finds undirected.

**Failed attempt.** The probe gave its notice whenever a callee had both undirected datagrams and counted calls in a window, from any addresses. The scene then had the notice, and still no row for the datagrams.
So had one whose senders were of two services, where nothing was hidden. A probe knows no services, so a machine that gossips and also serves would mark every window.

**Test.** The scene `undirected-beside-calls` of `test/known/lanes/unseen.py`, which is expected to fail.
