# nodeport-test-1: the test of node ports hung when the kernel refused one call

**Found by** a test, in CI.

**Showed.** `TestNodePortIsExactWhileAddressesChangeHands/nftables` ran until the package's limit of 8 minutes, in a run of CI on 7dcf193. The namespaces that it left show 1,344 calls, of which the pods took 1,343 and the node refused one, just as kube-proxy replaced its rules.

**Cause.** The test was wrong twice. It took every call for a good one, but a SYN that is in a chain while the kernel replaces it can miss both the old rules and the new. With no probe and no leasemap, a chain like kube-proxy's that was replaced in a loop for 25 s refused 5 of about 220,000 calls, and left alone it refused none. And the caller's goroutine ended on the error while it held a lock, so the failure became a hang.

**Fix.** A refused call is expected in the map as one failed call to the node, so the comparison is still exact. More refusals than changes of the rules fail the test, as does any other error. With 9 refusals planted in each mode, the map had exactly those. `.ci/run` now ends by naming the tests that failed or hung.

**Cost.** None.

**Test.** That test.
