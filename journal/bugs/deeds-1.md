# deeds-1: a healthy source stayed passed over for good

**Found by** a tester, as deeds-1, tally-9 and stewards-9.

**Showed.** After 85 s of silence the Kubernetes source never came back from being passed over, and an outage in its scope paged minutes late. With a `slack` of 4 minutes, or events 88 s late, it took no silence at all.

**Cause.** A source was awaited again only once it had reached the fixed time, which followed the prompt sources meanwhile. And `pass-over` was compared with its whole lag, of which its own delay is a part.

**Fix.** A source that keeps up with its own delay is awaited. One that still advances may trail by `pass-over` plus `slack`, and the fixed time stands still for one that is back within that, until it has caught up. Adding the slack for silent sources too would have had a prompt one hold all settling for 100 s longer. A region's copy gets no slack while its region awaits a source, since that lag is a silence.

**Cost.** Settling pauses at a return for as long as the delay, which is 95 s for the Kubernetes source. That source is now passed over after 3 minutes of silence, and not 85 s, so the disks hold that much more. One whose delay is over `pass-over` plus `slack` is still passed over for good.

**Test.** `TestASourceThatKeepsUpWithItsDelayIsAwaited` in `internal/leases/control`, and `TestPassingOverChangesNoFinalWindow` in `test/finality`.
