# faults-2: the fault test panics if its own process stands still for a second

**Found by** a test: the fault test.

**Showed.** `invalid argument to N`, in one run of `-faults idle-connections` on a machine with a load of 58.

**Cause.** The straggling probe picks a start up to a second before the present, and took that to be before its batch's end, which it had read earlier.

**Fix.** The start is kept before the end. Every other batch is as it was.

**Cost.** None.

**Test.** None of its own: it is a fault of the test.
