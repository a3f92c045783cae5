# tenures-5: retiring one of two senders ends the other's tenant, if their times differ

**Found by** a tester, as tenures-5. It is open.

**Cause.** The later acquire ends the earlier one, so the lease holds only on the word of the sender with the later time.

**Considered, and not built.**

- Letting the earlier acquire vouch for the lease. It goes to the archive within minutes, so that would mend the script and no older tenant. A cut would have to keep it.
- Having every live sender renew its leases. That could bring back one that a third source had ended long before.

**Test.** `test/known/wakes/retired-twin-time.py`, which is expected to fail.
