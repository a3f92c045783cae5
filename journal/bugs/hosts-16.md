# hosts-16: a gateway with a pool of source addresses marked exact windows as lost

**Found by** a tester, as hosts-16.

**Showed.** 35 calls were counted exactly, with `flows_lost` and `probe_blind`.

**Cause.** A probe stated the address that it gave a call only for its own guests' calls.

**Fix.** It states that for every call whose source it changes.

**Cost.** One range for each such address that is in use.

**Test.** `TestAddressFromAGatewaysPoolIsKnownToHaveAProbe`.
