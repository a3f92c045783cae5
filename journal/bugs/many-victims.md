# many-victims: 650,000 victims killed nodes of 2 GiB

**Found by** a test of the judge's bound.

**Showed.** In one window each of 810 services called each other one, and failed. Nodes died, and again after each restart.

**Cause.** A state with an outage was not packed, and each window that was not final had a copy, at 430 bytes a path.

**Fix.** [Such states are packed too](../bounds-of-the-judge.md#victims), and share their bytes while the victims are idle.

**Cost.** Each step and each view unpacks the service.

**Test.** `TestIdleVictimsShareTheirBytesWithTheStateBefore` in `internal/outage/observe`.
