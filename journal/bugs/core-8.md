# core-8: a healthy cluster refused batches as it moved slots

**Found by** a tester, as core-8.

**Showed.** Beside one hot probe, a few batches got 429 at the instant that slots moved.

**Cause.** A batch that was being gathered as its slot left was not saved. A node tried again only if it had forwarded the batch, since it keeps no copy of one that goes to its own log.

**Fix.** The log gives such a batch back, out of its entry, and the node forwards it. The same goes for batches that a log had gathered when it lost the lead.

**Cost.** A copy of each batch that is given back. One that finds no leader is refused 1.5 s later than before.

**Test.** `TestNoBatchIsRefusedAsSlotsMove` in `internal/node`.
