# claims-6: a Kubernetes source that is retired and returns gives a dead node its successor's address

**Found by** a tester, as claims-6.

**Showed.** B1; rare. Expected `web -> db`; got `web -> node:n1`, no notice. It needs the source's progress to have passed db's acquire (with a 3 s margin it showed in 1 of 2 runs; the script now has 12 s).

**Cause.** book.go `withdraw`, then every lasting tenancy is acquired again at RetiredAt. Fix: as claims-4.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
