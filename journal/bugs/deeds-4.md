# deeds-4: a scope was dropped if its request stated less progress than an earlier run

**Found by** a tester, as deeds-4.

**Showed.** As [deeds-3](deeds-3.md), after a restart with `Resumes`.

**Cause.** The cluster took the request for a delayed one, so its scope only added addresses. The answer did not say so.

**Fix.** The answer has `scope_overtaken`, and the client then states the scope again.

**Cost.** One more field in the answer. Nodes of 0.6.0 do not send it.

**Test.** That of deeds-3.
