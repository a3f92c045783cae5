# audit-1: an acquire whose release had gone to the old cluster held for good

**Found by** a tester, as audit-1.

**Showed.** A late acquire, whose release the old cluster had taken, reached the restored one. Its dead workload kept the address for good, whether it came before its source's listing or after it.

**Cause.** Every request of a stale source counted as part of its listing, even the one that made it stale. Whatever came after the listing was trusted.

**Fix.** A request that names another cluster is no part of a listing. An acquire or a route from before the restore that first comes after the listing is unconfirmed, and holds settling at its time. Once the restored cluster is ready to settle, the source must list again, unless all have their releases. Those that it leaves out never hold.

Two histories send the same requests: the sender had yet to hear of a lease that holds, or had already sent its release. Only the sender knows which, so it is asked.

**Rejected.** Giving each such lease a rival, as a stopped source's get. Nearly all of them do hold, and would have no owner for life. Asking at once: a fleet's late events would have it list after every request, for 90 s.

**Cost.** The first part caused [relists-1](relists-1.md). The second costs most senders of late events another listing, and more if the cluster's first pause is shorter than their lateness. One that ignores the second `must_list` holds settling. Such a lease that only a later acquire has ended by then goes to nobody.

**Test.** `TestARequestThatWasMeantForTheOldClusterIsNoPartOfAListing`, `TestWhatMayHaveEndedAtTheOldClusterCountsOnlyOnceItIsListed` and the generated `TestNoOrderOfEventsAcrossARestoreGivesAnAddressAWrongOwner` in `internal/leases/control`. The tester's script sent nothing after the late acquire, so its window now never settles. It passes once it goes on, and obeys `must_list`.

## A source that can't be asked

**Fix.** Such an acquire or route gets a rival, as a stopped source's from the backup do, if its source is retired before confirming it. So does one in a request that names the old cluster and leaves its source stopped. Such a request no longer counts as sending anything again.

**Cost.** Those that truly hold have no owner until somebody sends them again, and answers warn with `restored`.

**Test.** `TestWhatASourceThatHasStoppedCannotConfirmCountsOnlyOnceItIsSentAgain` in `internal/leases/control`.

## Left open

By reading, the acquire holds if its request brings a stopped source back, and that then ends without a listing. No fix was tried.

It also holds if it comes without the old `cluster_id`, from a source that has stopped or while the listing is awaited.

**Two histories for a stopped source.** The restored cluster gets an acquire with `last` and no `cluster_id`. In one an operator sends a lost lease again, as the manual tells them to. In the other the request was delayed, and its release went to the old cluster.

**Two histories for a listing.** The restored cluster gets an acquire with no `cluster_id`, and then `listed`. In one the acquire is the listing, as the manual allows. In the other it was delayed, and its release went to the old cluster. Leaving both to nobody would end every listing that takes two requests.
