# vouch-14: an import kept a lease that its source left out

**Found by** a tester, as vouch-14, in checking the fix of backup-2.

**Showed.** After a restore, a lease file that is imported before a live source lists keeps a lease that the source leaves out (wrong answer).

**Cause,** from the tester's reading. `Table.List` takes any sender's copy as sound. 0.4.0 has it too.

**Fix.** An import stands behind nothing in a listing (`Table.SecondHand`), and is no voucher when a source is doubted. So the listing
ends the lease whether the import came before or after it, as the lost release would have. That holds for rows that name the stale source too,
and for their routes. Only what such rows add is kept, since the listing would otherwise erase an imported log of the lost time.

**Cost.** A request with `events_only` is no part of a listing, unless it has `listed`.

**The rest.** An import's own copy of a route held once it was imported again, since a listing withdrew only its source's copies. An import now keeps no route that a live source's listing has left out, in either order (`TestAnImportKeepsNoRouteThatAListingLeavesOut`). That came from the work that was set aside.

**Test.** `TestAnImportKeepsNothingThatAListingLeavesOut` and `TestAnImportUnderAStaleSourcesNameKeepsOnlyWhatItAdds` in `internal/leases/control`.
