# wires-4: restarting a static source gave an address back to its previous tenant

**Found by** a tester, as wires-4.

**Showed.** A second source had taken over a line's address. The static source was restarted with its file unchanged, and the calls went to the line again for good, with no notice.

**Cause.** A static source acquired every line anew at each start, in case another source had ended its lease. That ended the other's.

**Fix.** It renews only at a map that does not know it, or that is of release 0.4.0 and so can't say which addresses are vacant. Elsewhere it takes back the vacant ones, as it does while it runs.

**Cost.** A restart no longer takes an address from another source's lease that has no end. Release that lease, or take the line out and put it back.

**Test.** `TestRestartedLineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
