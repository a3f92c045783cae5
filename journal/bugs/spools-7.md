# spools-7, crews-5, crews-6: one node with old credentials stopped leases, backups and imports

**Found by** a tester, as spools-7, crews-5, crews-6.

**Showed.** With that node first in the list, every call failed, though the other two would have taken it.

**Cause.** A 401 or an untrusted certificate was taken to hold for all nodes.

**Fix.** Either is the last word only once a second try, at another node if there is one, has met it too. The node is then passed over as one that gave no answer is.

**Cost.** A wrong token takes two requests to find.

**Test.** `TestOneNodeThatLacksTheTokenStopsNothing` and `TestFateTellsWhatTheClusterHolds` in `client`.
