# quills-1: one failed request made a backend the root of another upstream's outage

**Found by** a tester, as quills-1, before the change was released.

**Showed.** A dead service kept 2 of its 300 errors.

**Cause.** [The tie to failed servers](tails-2.md) took lines that name their own upstream too.

**Fix.** Only a line with no `$proxy_host` is tied.

**Test.** `TestAnUpstreamWithNoLiveServerIsTiedToTheOnesThatHaveJustFailed`.
