# inputs-5: an import through a tunnel put its flows in another cluster

**Found by** a tester, as inputs-5.

**Showed.** The far cluster advertised loopback addresses at which another cluster listened here. All flows went to that one, and the import exited 0.

**Cause.** The router trusted every advertised address.

**Fix.** A request to an advertised address names the cluster in `Leasemap-Cluster` until that address has once led there. A node of any other answers 421 before it looks at the token, and is passed over for 15 s. Naming the cluster for ever was rejected: a client whose seeds are gone could not follow a restore.

A node of 0.4.0 or earlier ignores the header. So a node repeats it in its answer, and an address counts only once that has been seen: in a stream's handshake, or else in a `GET /readyz` before the first `POST`. Asking each node for its routing was tried first, and failed `TestSendersFindTheNewLeaderWithoutAStampede`.

**Cost.** A new optional header, and one small request more to each advertised address. Behind a proxy that drops the header, a client uses only its seeds. If the far cluster is itself of 0.4.0 or earlier, it has no ID to name.

**Test.** `TestFlowsDoNotGoToAnotherClusterAtAnAdvertisedAddress` in `client`, and `TestARequestForAnotherClusterIsNotTaken` in `httpapi`.

**Since 0.5.0** a client uses no advertised address of a cluster that has no ID, which closes the last case. [The check itself was kept](../code-size.md#what-was-kept-and-why).
