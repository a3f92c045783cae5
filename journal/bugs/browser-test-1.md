# browser-test-1: long lists of browser stories outlived their history

**Found by** a run of CI at a load average of 250, in `TestInBrowser` and `TestReadingAndHandling`.

**Showed.** Their last stories found no callers.

**Cause.** The stories of a list share one history, which leaves a live page's five minutes about 240 s after the list begins. Those two lists took over 300 s.

**Fix.** Each is now two lists, with a cluster each. No story has changed. CI also runs fewer packages at once.

**Cost.** Two more clusters. It doubles the margin, and a machine that is twice as slow again would still fail.

**Left.** In the same run, "a rate is that of now" read 81 flows a second where it wants 100, since its page took 12 s to load. `TestPromisesHoldThroughFaults` missed a `clock_skew`, which needs a sender's delays to agree within 45 ms ([slow clocks](../slow-clocks.md)).
