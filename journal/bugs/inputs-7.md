# inputs-7: a lease that the next file renewed was ended by the first file's end

**Found by** a tester, as inputs-7.

**Showed.** Two hours' terms of one workload were imported in turn. The second hour's calls went to the covering range.

**Cause.** A term's end is sent as a release, and a release empties an acquire of its workload at the same instant.

**Fix.** The import reads the history of each address in its lease tables. Where the workload is released at a row's start, it acquires again 1 ns later, and a stand-in workload of the same service holds that nanosecond. A release inside a row's term may be a term's end or a true release, so such a row is refused while that time is not settled.

In the other order, the import leaves out a row's end if the cluster has a later acquire of that workload by then, as it does within one import. A holder's `from` can't show that, since a row's own acquire may have counted late, so holders now have `acquired`.

**Rejected.** Sending each end 1 ns early changes the events of files that 0.4.0 imported, so a second import would be too late. Moving the acquire alone misses the flows at the very instant, which are common where times are whole seconds.

**Cost.** The table's events are held in memory. If the cluster has had another import of leases, each address takes one question: a table of 350,000 took 104 s and 790 MB on a busy machine, against 17 s and 400 MB before. It needs a token that may read; with another, the import says that it could not check. A range is asked about by its first address, whose own lease may hide it.

**Test.** `TestALaterImportRenewsATerm`, `TestATermThatIsImportedAfterItsRenewalEndsNothing` and `TestALaterImportRenewsTheTermOfARange` in `test/e2e`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug.
