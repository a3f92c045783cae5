# bugles-6: a blind probe ended an outage if the victim's other machine was served

**Found by** a tester, as bugles-6.

**Showed.** The outage was final as recovered, from the moment at which the probe went blind.

**Cause.** The rule of [gongs-6](gongs-6.md) asked only for silent probes.

**Fix.** A blind one counts. Only a final window with no source that has gone since, or good calls in the failures' place, bring the victim back into sight.

**Test.** `TestAVictimsOtherMachineEndsNoOutageWhileItsProbeIsBlindOrThenDead` in `internal/outage`.
