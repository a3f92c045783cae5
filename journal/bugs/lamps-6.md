# lamps-6: a quiet cause did not explain a victim that began with it

**Found by** a test, from a tester's lead that the tester did not report as a find.

**Cause.** The fix of [bugles-4](bugles-4.md) dated its rise from when its few calls proved the share.

**Fix.** A cause that has had the share all along is dated from its start.

**Test.** `TestAQuietCauseThatIsSlowToShowItsShareExplainsItsVictim` in `internal/outage`.
