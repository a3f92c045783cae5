# bounds-5: an export that starts at the last one's final second counts that second twice

**Found by** a tester, as bounds-5.

**Showed.** 2,100 of 2,000 calls.

**Cause.** A sample at the instant where two files meet was never believed, since a sender with a fixed port gives equal rows there.

**Fix.** It is believed unless the new file has those addresses and ports at another time too.

Left: a repeated last second whose sampled flow is of such a sender.

**Cost.** One more pass over a file that has a sample. Two true rows with equal time and ports, on either side of a cut, are refused.

**Test.** `TestAFileThatRepeatsAnothersFlowsIsRefused`, "from the last second on" and "up to the first second".

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
