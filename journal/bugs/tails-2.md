# tails-2: a service with no live server paged nginx, behind an error page or `grpc_pass`

**Found by** a tester, as tails-2.

**Showed.** The dead service had 5 of 900 errors.

**Cause.** Such lines have no `$proxy_host`, and for gRPC nor do the good ones.

**Fix.** The name in `$upstream_addr` is the upstream, and is tied to the servers that have just failed. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestAnUpstreamWithNoLiveServerIsTiedToTheOnesThatHaveJustFailed`.
