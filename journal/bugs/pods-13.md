# pods-13: a start that was reported too late left no notice if the pod had restarted

**Found by** a tester, as pods-13.

**Showed.** A kubelet was later than `--delay`, and its new pod had restarted by then. The first run's 18 calls were final as the previous tenant's, with no notice.

**Cause.** A pod's earlier runs were claimed only from the stated progress on, since they may be days old and at an address that the book has forgotten.

**Fix.** The watch knows when a pod that had never run gets its first address. That pod's dated runs are possible there from their own start, so the map marks the windows that have settled.

**Cost.** None. A pod that was first listed after it had run still claims nothing in settled time.

**Test.** `TestFirstRunThatIsReportedTooLateIsClaimedSoThatTheMapSaysSo` in `agent/internal/kube`.
