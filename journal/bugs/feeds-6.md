# feeds-6: A default route through one container hides the containers on its bridge from the probe

- **Found by:** a tester (feeds-6).
- **Cause, by the tester's reading:** `addRoute` sets `uplink` for routes of every table, and for a bare veth.
- **Fix:** A default route in another table counts as a route to some range, as in [probe-13](probe-13.md), if the main table has a default route. Where a gateway still makes a link foreign, and the probe has stated that link's range as its guests', the calls that it leaves get `probe_blind`. The audit gives the notice once that statement lapses.
- **Not fixed:** The calls are still missing, with a notice, behind a bare veth that has a gateway, or a bridge that has the main default route. A machine that is itself a container has just those links and routes for its way out.
- **Cost:** A machine whose second card is a veth in a bridge, with only a policy route, takes its neighbours there for guests. Their calls then count twice, with a notice if they have probes.
- **Test:** `TestPolicyRouteThroughOneContainerHidesNoOthersCalls` and `TestGuestThatBecomesAGatewayIsNotLeftInSilence` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
