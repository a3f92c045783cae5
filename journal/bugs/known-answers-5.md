# known-answers-5: a proxy's health checks of a dead spare raise its alert

**Found by** a reading, and shown by a tester as known-answers-5.

**Showed.** All of a caller's calls got through, and its backend paged for the proxy's failed checks.

**Why it stays.** Two histories have the same flows. In one, a proxy checks a dead spare once a second, and relays every call. In the other, its caller keeps pooled connections, and one call a second fails at a dead backend and is not tried again. A flow does not say which it is. The row says only what both have: the proxy's flows to that service fail, and its callers may be hit.

**Tried** in the work that was set aside: no page if the counts fit health checks or retries. That missed the page of the second history, and still paged for three replicas' checks. It was not brought over.

**Test.** None, since nothing was fixed.
