# tails-6: HAProxy's `silent-drop` and `reject` were errors of the backend

**Found by** a tester, as tails-6.

**Showed.** 400 dropped requests were errors of a sound service.

**Cause.** `PR` was a denial only with a status over 500.

**Fix.** It is one with any status but 500, which is HAProxy's own error. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestHAProxyGoesByTheTerminationState`.
