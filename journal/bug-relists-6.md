# relists-6: After a retirement, `List` does not bring back the leases that began after the source's progress

**Found by** a tester, as relists-6. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- **Kind:** wrong answer, with no warning, for the life of the workload. bc74cbbd's fix of spools-9 is incomplete; 0.5.0 brings back none.
- **Promise:** sending.md ("`List` dates what a retirement took back by the time of that"), B1. It takes a retirement of a source whose progress trails its events, as most do.
- **Steps:** Progress is 200, and `cart` has an `until_released` acquire at 250. Retire; `MustList`; `List` everything. **Got:** it is acknowledged, nothing is too late, `MustList` is false, older leases are back, and `cart`'s flows are final as unattributed. 2 of 2. The control acquires at 190.
- **Cause:** `Table.Retire` withdraws later leases too ("One with a later time never holds"), but `renewReleased` (client/leases.go) moves only those up to `retiredAt`. The rest go as repeats.
- **Fix to try:** Move those by 1 ns, or let a listing's copy lift the withdrawal.
- **Script:** `retired-newest-leases.py`

**Test.** Its script in `test/known`, which is expected to fail.
