# tails-25: an nginx that was out of connections paged the sound backend

**Found by** a tester, as tails-25.

**Showed.** All 800 errors were on its edge.

**Cause.** Any error with `$proxy_host` was that upstream's.

**Fix.** A 500 with no server is nginx's own. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus`.
