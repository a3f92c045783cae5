# A restart took its whole stop from each node that had reported in it

**Found by** a reading.

**Showed.** A kubelet wrote its node's status while the source was stopped. The node's calls of that time were unattributed, with no notice.

**Cause.** A list dates a node's addresses by their writer's last write, and only pods and controllers caught up from a cursor.

**Fix.** Nodes do too. This came from the work that was set aside. Services and EndpointSlices got a cursor for [pods-12](pods-12.md).

**Cost.** A restart lists those kinds twice.

**Test.** "node reports during a restart" in `TestAgainstAPIServer`, in `agent/internal/kube`.
