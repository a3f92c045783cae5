# taps-5: with source routing on a bridge whose uplink is a veth, neighbours' calls count twice

**Found by** a tester, as taps-5.

**Showed.** A probed neighbour's 10 calls were final as 20, and `probe_blind` blamed a nested probe.

**Cause.** A regression from 675a5b8. Any bridge of veths whose default route is in another table was taken for one of containers.

**Fix.** The probe reads and follows the routing rules. Such a bridge is of containers only if the rules pick its table by sources on it that are not the machine's.

**Cost.** A gateway container that is chosen by a mark, or by the bridge's whole range, makes its bridge lead to other machines, as before 675a5b8.

**Test.** `TestRuleSaysWhetherAPolicyRouteLeadsToOtherMachines` in `agent/internal/probe`.
