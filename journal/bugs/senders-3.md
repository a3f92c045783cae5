# senders-3: a source with a new name and another map never sent its routes

**Found by** a tester, as senders-3.

**Showed.** Calls through a gateway stayed unresolved.

**Cause.** A change of settings sent routes only if the prefix had changed.

**Fix.** It always sends them.

**Cost.** None.

**Test.** `TestNewNameAtAnotherMapSendsItsRoutes` in `agent/internal/ledger`, which the code without the fix does not pass.
