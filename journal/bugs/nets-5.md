# nets-5 and nets-6: a Service with no selector kept or lost the wrong routes

**Found by** a tester. nets-5 came with the fix of [cords-3](cords-2.md).

**Showed.** A dead backend lost its rejected callers when another port got an endpoint, or when its slice was written during a long stop (nets-5). A healthy former backend got them after a move in two edits (nets-6).

**Cause.** A port with no live backend kept whatever was on record, until the Service got any new endpoint. Nothing tied a route to the endpoint that it came from.

**Fix.** The directory records the service of each endpoint's last pod. A port leads to those of the endpoints that it lists. Only a port with no endpoints keeps what is on record.

**Cost.** A dead pod's service keeps a route beside a live one's until its address is taken out. An endpoint that was already dead under 0.5.0 keeps the port's routes as they were.

**Test.** `TestPortLeadsToTheLastPodsOfTheEndpointsThatItLists` in `agent/internal/kube`.
