# davits-7: two calls to a new service still take away a dead backend's warning

**Found by** a tester of the fix for [masts-1](masts-1.md), as davits-7.

**Showed.** A proxy with no route reported its backend's death in two windows, or five times at once. The backend's answer had no `not_relayed`.

**Cause.** Such a service is taken for the backend's successor.

**Why it stays.** Those are the hops of a healthy move to a pooled backend, which [once warned for a day](bells-6.md). No fix was tried.

**Test.** `test/known/pagers/verdicts.py proxy-calls-another`, which passes since [outages are recorded](../outages.md).
