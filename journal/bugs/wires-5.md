# wires-5: calls to a stopped probe's published port end at the machine, with no notice

**Found by** a tester, as wires-5.

**Showed.** A pod that keeps its address, and had called port 80 elsewhere, called port 80 of a machine whose probe had stopped. The edge ended at the machine.

**Cause.** `follower.hold` lets such a call go if no running probe publishes that port number, and nothing asks about it afterwards.

**Open.** Three ways were weighed, and none was built. Counting stopped probes' ports as published misses a port that had no call before the stop, as here. Checking every new socket against the stopped machines would mark a healthy fleet's windows wherever a pod that only serves has a former machine's address. Listing those machines in the answer has the same fault, and has every probe ask at each stop.

**Cost.** None.

**Test.** None.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
