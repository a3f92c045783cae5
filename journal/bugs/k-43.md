# k-43: a dead probe's warning ended after an hour

**Found by** a reading of the manual, as k-43, and then shown by a tester.

**Showed.** Once a silent probe had been passed over for `mass-silence`, final windows lacked its machine's callers with no warning.

**Cause.** The log retired it, taking silence for proof that its machine was gone. That was [a choice](../one-source-model.md), against a notice on every answer.

**Fix.** It is retired then only if a second fact agrees: the lease of one of its machine's own addresses has ended. The leader looks that up, and logs the name in a count. An announcement may give that address, as the Kubernetes source's do, so that a node which goes before its probe has run needs no operator. Any other source stays silent, and is not forgotten while its flows are in history. An ended lease alone still ends no wait.

**Cost.** A sender that goes without `last`, and whose machine no lease source knows, marks every window until an operator retires it. So does a probe that was announced with no address, and never reports. `LeasemapProbesMissing` and `leasemap status` name it. Sources that an earlier release retired stay so.

**Tests.** `TestAVanishedProbeMarksItsWindowsUntilItsMachineIsReleased` and `TestASilentProbeIsNotForgotten` in `internal/ingest/flowlog`, and `TestAnUnheardProbeIsAwaitedWhateverComesOfItsLease` in `test/finality`.
