# wilds-13: behind a relay on the proxy's machine, every caller was `internet`

**Found by** a tester, as wilds-13.

**Showed.** With SSL passthrough or a sidecar (N-151), a range owned the client 127.0.0.1.

**Cause.** The reader passed that address on.

**Fix.** It sends `::`, which nobody owns. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus` and `TestNoRangeOwnsAClientThatItsLogHides`.
