# inputs-20: exports hid an outage behind a proxy

**Found by** a tester, as inputs-20.

**Showed.** `export --blast` and `export --caller` had one row with no failures, where `blast` and `callees` said that the caller was hit.

**Cause.** `BlastGraph` ignored the failing rows, and `EdgeGraph` took only those at fronts.

**Fix.** Both add failing relays, and a `hit` row for each caller behind one. The blast export also gives a hit call's `via`, says `provisional`, and names failing relays and fronts as such.

**Cost.** A new `kind`. A blast answer has no `via` for a call that is not hit, so its export has none.

**Test.** `TestExportsShowAnOutageBehindAProxyOnce` in `report`.
