# retracts-1: a retracted claim left its doubt in another source's gap

**Found by** a reading of the fault test's checker, as [cause D](../fault-runs-0.6.0.md#causes). The run across regions could meet it by chance.

**Showed.** A claim that yields was sent in time that another source had lost, and then retracted. The address stayed unattributed, though a claim that does not yield held it.

**Cause.** Such a claim gets a doubt, which is a claim for nobody with the same rank. Nothing took that back.

**Fix.** From cluster version 9, a request that revises a claim takes from its doubt the open time in which no claim of that rank is sure any more.

Doing only that gave a lost tenant's calls to a range. A gap with bounds puts no doubt of its own on an address that some claim is sure of throughout, and so the claim's doubt was all that kept the range off. Such an address now gets the gap's doubt when that claim is revised. That also holds for a claim that does not yield, which never had a doubt.

A first version also followed the ends that the cluster gives to claims, whenever a later request touched the address. The generated fleets then named more true owners than their recomputation, but by the luck of that request. Now only a revision in the request itself counts, and those tests are unchanged.

**Cost.** While any gap is open, a request with claims reads the records of each of its addresses that had some before.

**Test.** `TestADraftLeavesNoTraceInAGap` plays 400 histories with drafts and without. It fails without the withdrawal, and with a wrong owner without the gap's doubt.
