# pods-21: a pod whose address was never reported had its calls given to a range

**Found by** a tester's random fleets. [The runs](../random-fleets-of-0.5.1.md) have the counts and the options.

**Cause.** The source knew when such a pod may have run, but doubted only other pods' leases for that time. A vacant address fell through to any range.

**Fix.** The source records the prefixes around its pods' addresses. While a pod may have run outside a node's own range, it claims them all as only possible. Three kinds of such time were not noted at all:

- A node that stops reporting. Its pods were noted only once they were deleted, when the time may have settled.
- A last run after a restart, whose final status has no address.
- A run between two statuses that show the same address. The generated histories found this one.

**Cost.** A machine that only a range names, in the same /24 as pods or between such subnets, has no owner for those times. In a large cluster with no pod ranges that may be nearly always. Each such time revises up to 512 claims for each family of addresses. The pool never shrinks.

**Still open.** A pod that is the first outside the known pool, and a machine that uses the same address while a pod never starts, give the same inputs. The range gets both. Further networks in a pod's `network-status` are not in the pool, and a range that is narrower than a /28 keeps its name (heirs-11).

**The same second.** The doubt over an earlier run ended at the next run's start, which is rounded down, so the rest of that second went to the range. Seed 7407 showed that with one flow. It now has all of the second in which the run ended, which costs up to a second more.

**Test.** `pool_test.go` in `agent/internal/kube` and `agent/internal/ledger`, and `TestRandomPodsThatGoUnreportedGetNoWrongOwner`, which now allows no call to a range.
