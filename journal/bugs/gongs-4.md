# gongs-4: an ingress whose clients had machines' addresses paged for any small caller

**Found by** a tester, as gongs-4. The rules of [No page is lost](../lost-pages.md) brought it.

**Showed.** 66 of 18,066 calls failed, and the ingress paged.

**Cause.** At the middlebox itself, forwarded clients were taken for a machine's checks, and left out of the share.

**Tried** in f46698f3. A row said whether the middlebox took its calls in for a backend, and those counted.

**Undone,** since machines' checks of a routed port then hid a gateway that refused its only caller (chimes-7). The route alone does not show that a call was relayed.

**Test.** The bug is open, with a script in `test/known`. That of chimes-7 is in its `fixed.txt`.
