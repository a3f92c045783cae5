# heirs-3: a `List` that comes first at an empty cluster gives lost tenants to a range

**Found by** a tester, as heirs-3.

**Showed.** A lost tenant's 9 calls were final under a range's name, with no notice.

**Cause.** The request that begins a listing names no cluster.

**Open.** Naming it there makes the script pass. That came too late to be checked further.

**Test.** The story `list-first` of `test/known/gaps/remainders.py`.
