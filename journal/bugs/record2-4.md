# record2-4: a starting node's empty routing makes clients forget the nodes that they had learnt

**Found by** a tester, as record2-4.

**Showed.** After its one given node was replaced and all were restarted, a sender dialled only that one. 107,000 flows that `Add` had taken were never acknowledged.

**Cause.** A node answers with empty lists until it has a view, and the client took that for the list.

**Fix.** The client ignores an empty list.

**Cost.** None.

**Test.** `TestAClientLearnsTheNodesLateAndAStartingNodeTakesNoneAway`.
