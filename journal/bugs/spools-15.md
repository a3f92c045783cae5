# spools-15: windows settled while a `LeaseSource` vouched for nothing

**Found by** a tester, as spools-15.

**Showed.** It listed in two calls, the first with a zero time, and the second's events were too late.

**Cause.** The cluster infers progress for a source that has never stated any.

**Fix.** With a zero time, events go with the least statement.

**Cost.** A program that never stated progress, against the manual, settles nothing until `Close`.

**Test.** `TestALeaseSourceThatVouchesForNothingLetsNoProgressBeInferred` in `client`.
