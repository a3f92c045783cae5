# deeds-3: a program whose first call was `List` never stated its scope

**Found by** a tester, as deeds-3.

**Showed.** Failed calls to a vacant address in its scope were final as calls to `internet`.

**Cause.** The client took any first answer for an acknowledgement of the scope, though the request that begins a listing has none.

**Fix.** A scope goes in every request until an answer to one that had it says that it is in force. Both kinds of source share that rule.

**Test.** `TestAProgramsScopeComesIntoForceWhateverItSendsFirst` in `internal/leases/control`.
