# wakes-6: the manual's recipe for a retired sender lost leases

**Found by** a tester of the fix of tally-10, as wakes-6. No release had it.

**Showed.** A lease that began after its source's progress stayed ended, if it was listed at `retired_at` as the manual said.

**Cause.** The manual left out the rule for events up to `retired_through`, which the API's comments have. The help of `sources retire` left out that plain leases may end.

**Fix.** Both say so now. The tester's script passes with that rule. Only text changed, so no test was added.
