# k-27: a connection on which only one end sends gives no flow

**Found by** a reading of 0.5.0's manual, as k-27, and then run.

**Showed.** A server dropped all of an open connection's requests for 20 s. Those windows had no flow, no failure and no warning.

**Cause.** A repeat takes a packet from each end, since the silent address may have a new tenant. A hung server, and a successor that drops its predecessor's packets, give the probe the same input. The answer claims neither a good call nor a failed one.

**Left to try.** Leases can tell the two apart, if a record also had the time at which both ends last spoke. A batch has no such field. Nothing was changed, or paid.

**No bug.** An idle connection carries no call, and one-way UDP is the same packets whether or not it is read. A DNS answer of which only the first fragment comes was not run.

**Test.** The scene `one-sided` of `test/known/lanes/limits.py`, which is expected to fail.
