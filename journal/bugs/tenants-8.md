# tenants-8: many revisions of one claim stopped the control log

**Found by** a tester, as tenants-8.

**Showed.** One request with 12,000 revisions of one claim kept every node from answering heartbeats for about 60 s.

**Cause.** All revisions of a claim had one hash, and each new one read them all to find the newest.

**Fix.** A revision takes the place of the one before it in that hash table. The table is derived, so old entries replay to the same state.

**Cost.** Rebuilding the table compares the keys of claims.

**Test.** `TestTheWorkOfARequestGrowsNoFasterThanItsRecords` in `internal/leases/control`, which counts the bytes that generated requests allocate. Before the fix, eight times the records took up to 86 times as many.
