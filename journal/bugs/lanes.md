# lanes-1 to lanes-9: regressions from the probe's fixes

**Found by** a tester of [those fixes](../probe-checks.md). None was in 0.5.0.

| Id | Showed | Cause | Fix | Test |
|---|---|---|---|---|
| lanes-1 | A machine with `ADDRESS/32 brd ADDRESS` lost every call to itself | Its address was among the broadcast addresses | Only a datagram is a broadcast, and never to the machine's own address | `TestAddressThatIsItsOwnBroadcastAddressTakesCalls` |
| lanes-2, lanes-3 | A server was the counted caller of a client on a reserved port. An earlier call turned new tenants' edge round | The ports, or memory, weighed 2 against conntrack's 1 | Each sign has one vote | `TestDatagramsDirection` |
| lanes-4 | Datagrams that a firewall dropped behind a published port looked good | A translated witness dropped the backend's failed one | It is sent only for a masqueraded call | `TestFailureAtAPublishedPortsBackendIsNotTranslatedAway` |
| lanes-5 | A probe on a flapping link stopped finality | No call was judged without 30 s of answers in a row | The answered time adds up across cuts | `TestProgressGoesOnThoughTheLinkKeepsFailing` |
| lanes-6 | An outsider in a probed guest's idle Docker range was not counted | The range was believed on any link | It is not on a link to other machines | `TestOutsiderInAProbedGuestsIdleRangeIsCounted` |
| lanes-7 | Two gateways that counted different calls of one machine had notices | Calls were named by their opener | A router names its first 128 pairs of ends | `TestCallsThatASecondRouterCountsAreNoticed` |
| lanes-9 | The next tenant of a probed guest's address kept `probe_blind` | A routed datagram shows only the bridge, and not the newer port | The port is looked up | `TestNextTenantOfAProbedGuestsAddressHasNoNotice` |

**Cost.** If a server on a well-known or an ephemeral port speaks first after conntrack has lost the entry, its client's stream is undirected, as in 0.5.0. Its packets are those of lanes-2 or lanes-3.

**What stays.** See [lanes-8](lanes-8.md) and [masqueraded datagrams that are dropped](masqueraded-drops.md).
