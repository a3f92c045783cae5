# quorums-4: an announcement that is dated far ahead hides later ones

**Found by** a tester, as quorums-4. It is open, no fix was tried, and so nothing was paid for one.

**Cause.** A flow log ignores any `since` up to the greatest that it has had, and nothing bounds that.

**Left to try.** Leave such an announcement out, and say so. Refusing its request would let one kubelet's clock stop a whole source.

**Test.** Its script in `test/known`, which is expected to fail.
