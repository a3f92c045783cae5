# pods-1: a late gateway pod's calls followed another cluster's route

**Found by** a tester, as pods-1.

**Showed.** Two clusters ran one gateway. East's pod was replaced by one with a new route, reported 25 s late. Its calls were final on west's backend.

**Cause.** The pod's lease went back to its start, and its route only to the report. The source vetoed only where it had a route of its own.

**Fix.** A listener's past now has three states: a route, a veto, and silence. Each round replaces silence by a veto wherever one of the fleet's middleboxes holds an address, back to the stated progress. That also covers pods that never agreed, and a fresh listing. Dating the route back instead was rejected: other pods of that time may have lacked it.

**Cost.** Where another source has the same route, a gateway's first pod in a fleet leaves the port unresolved from its start until it is seen. A port that is new to a running gateway does so for `--delay`.

**Test.** `TestLateGatewayBarsOtherSourcesFromItsStart` and `TestPodsThatNeverAgreedBarOtherSources`. Each fails without the fix.
