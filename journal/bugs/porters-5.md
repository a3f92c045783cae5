# porters-5: a misspelt field widened an expected failure

**Found by** a tester, as porters-5.

**Showed.** An order with `"ports"` for `"port"` was taken for all ports, and a total outage did not page.

**Cause.** Unknown fields were ignored.

**Fix.** `POST /v1/expected` refuses them.

**Test.** `TestAnExpectedFailureNeedsItsCallsAndAReason` in `internal/serve/httpapi`.
