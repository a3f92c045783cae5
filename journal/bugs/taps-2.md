# taps-2: routed UDP to a guest that has moved counts twice

**Found by** a tester, as taps-2.

**Showed.** A guest came up on another host with the same hardware address and did not announce itself. An outsider's 20 datagrams were final as 40, with no notice.

**Cause.** A regression from 52f4af2a. `findPort` took the remembered port though that link had gone, and an unknown link counts as a guest's.

**Fix.** A port that has gone stands only for calls from before the bridge last had the guest there. Later ones are left to the callee's probe.

**Cost.** While the old host still states that guest, those windows have `probe_blind`, even if the count is right.

**Test.** `TestOutsidersDatagramsThatAreRoutedToABridgeWithACardGoByTheirPort` in `agent/internal/probe`.
