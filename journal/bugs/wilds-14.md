# wilds-14: a sidecar whose client was nested in its pod was taken for a gateway

**Found by** a tester, as wilds-14.

**Showed.** Its requests went to whoever had the inner address in the fleet. A gateway with two families was taken for a sidecar (N-154).

**Cause.** The two were told apart by comparing the client with the address that the proxy called on from.

**Fix.** A gateway must also be called at its own address, or add its client to X-Forwarded-For. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestIstiosLinesAreReadByTheProxyThatWroteThem`.
