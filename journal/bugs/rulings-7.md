# rulings-7: two stray rejections still make `/metrics/edges` time out

**Found by** a tester, as rulings-7. It is what is left of [verdicts-2](verdicts-2.md); 5e27ad3 does not have it.

**Showed.** A missed page (M2). Beside 110M raw flows, each question about a gateway's 40 backends takes 1.2 s. The scrape takes 7 s, and has `watch_up 0` for 33 of 41.

**Cause.** `searchPorts` keeps only whole searches, so every question repeats one that runs out of time. And the first verdict suspects any caller that lacks good calls to one of the backends.

**Fix.** None was tried, for want of time. The tester proposes to search only the windows that have failures, to keep cut searches, and to share those in flight.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
