# darns-9: a healthy move to a few lasting connections got a warning

**Found by** a tester of the fix for [darns-6](darns-6.md), which caused it.

**Showed.** Hours after the move, the old backend "may be down".

**Cause.** The new one had under five flows, and was not seen again.

**Tried.** A service that was first reached in the old one's last window, or the next, was taken for its successor. That hid a real outage, as [masts-1](masts-1.md), and was undone.

**Why it stays.** Two histories have the same hops and leases. In one, the proxy opens one lasting connection to its new backend. In the other, it reports its backend's death once, or tries a spare once, and gives up. The warning says that flows can't tell. A proxy that has no flow at all afterwards, not even a lookup, also pages for the old backend. Without that page the second history would have none.

**Test.** `test/known/pagers/verdicts.py proxy-moves`: since [outages are recorded](../outages.md), it warns and does not page.
