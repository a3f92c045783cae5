# short-fault-run: a quick fault run had no outage to plant lies in

**Found by** CI. `TestPromisesHoldThroughFaults` broke no promise, and at least 12 of its plants on outages "seemed kept".

**Cause.** The run lasts as long as its faults. The quiet backend fails in its second window, and three good windows end that outage. On an idle machine the faults can be over within four, and then no outage need have ended. Three plants also need answers from 5 s after one is final. The test had mostly been run on a busy machine.

**Shown by** a run with four of the faults, which had four windows. Five plants went unnoticed, though a burst at its very start had given it four final outages. CI's own record was not kept, so that it had none is inferred from its plants.

**Fix.** The test's workload goes on until a node has called that outage final, and for 5 s more. If none does, that breaks `outage-final`. In two runs with only three faults, every plant was then noticed.
