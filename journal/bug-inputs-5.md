# inputs-5: an import through a tunnel put its flows in another cluster

**Found by** a tester, as inputs-5.

**Showed.** The far cluster advertised loopback addresses at which another cluster listened here. All flows went to that one, and the import exited 0.

**Cause.** The router trusted every advertised address.

**Fix.** A request to an advertised address names the cluster in `Leasemap-Cluster` until that address has once led there. A node of any other answers 421 before it looks at the token, and is passed over for 15 s. Naming the cluster for ever was rejected: a client whose seeds are gone could not follow a restore.

**Cost.** A new optional header. A node of 0.4.0 or earlier ignores it, and so still takes such flows.

**Test.** `TestFlowsDoNotGoToAnotherClusterAtAnAdvertisedAddress` in `client`, and `TestARequestForAnotherClusterIsNotTaken` in `httpapi`.
