# agents-7: calls between machines over a tap VPN counted twice

**Found by** a tester, as agents-7.

**Showed.** 20 calls between two probed machines were final as 40, with no notice.

**Cause.** Every tap was taken to lead to guests, so each probe reported the other machine's calls as its own.

**Fix.** A tap leads to guests only if it has the `vnet_hdr` flag, which hypervisors set to pass offloads. That is a default, and both mistakes give a notice. If a VPN sets the flag, the check of [old-15](old-15.md) finds the other probe. If a hypervisor does not, the calls are left to a probe that the audit does not find.

**Cost.** The guests of a hypervisor that does not set the flag must be listed in `--unprobed`.

**Test.** `TestOnlyAHypervisorsTapLeadsToGuests`.
