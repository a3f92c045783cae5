# fronts-12: `export --blast` lacks a refusing proxy's failed counts beyond the first level

**Found by** a tester, as fronts-12.

**Showed.** Wrong answer (U12); an ordinary fault. web is `failing` in the radius, and exported with 0 failed of 60. 7dcf193 and 0.4.0 too. Control: the first level.

**Cause.** `blast.search` keeps the busier call, and `BlastGraph` has only the root's failing rows.

**Fix.** Beyond the first level, a dependent's call adds the flows that were rejected in front of its callee to its own.

**Cost.** They are exported as part of the `edge` row, which does not name the proxy.

**Test.** `TestADeepCallCountsAProxysRefusals` in `internal/query`.
