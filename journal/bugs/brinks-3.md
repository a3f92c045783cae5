# brinks-3: a gap in a large scope filled the lease table

**Found by** a tester, as brinks-3.

**Showed.** A source with 50,000 prefixes repeated one unreported time as it grew, or sent 64 in one request. Other sources then got 429, and nothing settled.

**Cause.** Each piece of a gap takes a record for each prefix and each claim that it hides, and those stay in memory until they settle.

**Fix.** Where a piece takes over 1,000 records, a gap that grows is taken to the end of its window, so it has one piece in 10 s. Over four times of one request with the same bounds are joined. Both only leave more to nobody, in windows that get a notice if an owner is lost. Smaller gaps stay exact. It holds from cluster version 9.

One record for the whole gap would be exact and smaller, but every look-up of an owner would have to read it, and so would the regions' copies and the archive. That was not built. So these records are still not weighed, and a gap that lasts adds them for each window.

**Tests.** `largegap_test.go` in `internal/leases/control`. The script that showed it passed too, and is deleted.
