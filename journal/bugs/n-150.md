# N-150: a backend that answered with `X-Accel-Redirect` had no requests

**Found by** a tester, as N-150.

**Showed.** Only the server of the file had them.

**Cause.** A line gave one request, for its last server.

**Fix.** Each backend that answered has one. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus`.
