# packets-11: a nested probe that was paused doubled calls with no notice

**Found by** a tester, as packets-11.

**Showed.** A guest's own probe was paused for a minute. Its 10 calls were final as 20, with no notice.

**Cause.** A probe's claim to its address ended at its progress once that had stood still for 20 s, in case a container now had the address of a machine that was gone. But such a probe may yet report its backlog.

**Fix.** The claim holds until the source has ended or is retired. Ending it when the source is passed over was rejected, since the backlog still counts in windows that are open.

**Cost.** If a container gets the address of a machine whose probe was killed, its calls get a needless notice until that source is retired. Left alone, those windows get `sources_silent` anyway.

**Test.** `TestCallsThatASecondProbeReportsAreNoticed`, where a guest's probe is paused.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.
