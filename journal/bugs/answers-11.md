# answers-11: a gateway's ghost was labelled as real

**Found by** a tester, as answers-11.

**Showed.** A relay that a late lease would remove was `provisional`, with no `?`.

**Cause.** Relays had no `confirmed`.

**Fix.** They have it, and the commands, exports and page show it.

**Cost.** One more field in the API.

**Test.** `TestARelayIsConfirmedAsAnEdgeIs` in `internal/query`. `TestThePageNamesTheRightParty` in `internal/serve/web` shows it in a browser. That fails without the fix.
