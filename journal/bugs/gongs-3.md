# gongs-3: a page stayed after a failover, and hid its victim's own

**Found by** a tester, as gongs-3. The rules of [No page is lost](../lost-pages.md) brought it.

**Showed.** A caller was moved from a broken gateway to another. The service paged 13 minutes later, and was named as the cause when that caller died.

**Cause.** Only a path's own good calls eased it, and the old path had none.

**Tried** in f46698f3. Once all who failed by a silent path were served by ways that they did not have before, each such call made up for a bad one. They had to make a quarter of their earlier calls.

**Undone,** since a tester then lost the page in four ways, and a needless page is better. 30% of a caller moved while the rest had an open breaker (chimes-3). A failover was rolled back (chimes-4).
Good calls to another port counted (chimes-5), and so did the health checks of a gateway that relayed nothing (chimes-6).

**Half fixed.** The old outage [no longer explains](../lost-pages.md#4-a-cause-needs-calls-that-link-it) its victim's own.

**To try next.** Ease a path only while it has not failed since the new way's first good call, give its weight back if it fails again, and want the failing port.

**Test.** The bug is open, with a script in `test/known`. Those of chimes-3 to chimes-6 are in its `fixed.txt`.
