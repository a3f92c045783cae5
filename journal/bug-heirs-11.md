# heirs-11: a range that is narrower than a /28 gets an unreported pod's calls

**Found by** a tester, as a hole in the fix of [pods-21](bug-pods-21.md). It is open.

**Cause.** The pool stops at /28, and the longest prefix wins. Narrower prefixes were not tried. They would help only fleets that stay under the bound of 512.

**Test.** `test/known/pods/left-open.py narrow-range`, which is expected to fail.
