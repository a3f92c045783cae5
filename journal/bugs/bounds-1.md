# bounds-1: a capture that was imported beside another counts again

**Found by** a tester, as bounds-1.

**Showed.** Two captures in one command and then one of them alone gave 3,040 of 3,020 calls.

**Cause.** The fix of old-16 gave joined captures one ID and one mark. Alone, a member has another ID, and seldom one of the samples.

**Fix.** Each member's own flows are worked out too. If joining changes no flow, the members stay apart, with the IDs that they have in any company. Otherwise each leaves a mark under the joined ID, and is checked against the cluster's marks, so it is refused in other company.

Not taken: skipping a known member and sending the rest, which counts their shared connections twice.

**Cost.** Captures that share a window are summed up and staged twice. Those that stay joined have one more source each.

**Test.** `TestCapturesThatShareNoConnectionCountOnceInAnyCompany`, `TestACaptureThatWasJoinedIsRefusedInOtherCompany`.
