# sheafs-5: a past edge that ends at a node loses its warning once that node gets a probe

**Found by** a tester of [the warning for paths-3](bug-paths-3.md), which misses this. It is open.

**Showed.** A final range with calls to a node port had `callee_unprobed`. After the node's probe started, it had the same wrong edge and no warning.

**Cause.** `NeverProbed` goes by the present, and ignores the asked range.

**Left to try.** Use `BeforeProbe`, as the callee's answer does.

**Test.** Its script in `test/known`, which is expected to fail.
