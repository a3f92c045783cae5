# moors-4: the settled part of a closed program's stop can lack its notice

**Found by** a tester, as moors-4.

**Showed.** A line stood behind an unsent tenant, and ended before the program was back. Its windows had no `leases_unwatched`.

**Cause.** [That notice](heirs-5.md) comes only if a range or a line also lies in the part that is open.

**Fix.** The settled part also gets it if memory has a line in that part.

**Left open.** The line may be archived by then, and applying a request reads no archive. A notice in any case would be on every window of a job that starts and closes again and again, also where there are no ranges or lines. Recording the fact at each cut was not tried.

**Cost.** One more pass over the events in memory for such a listing.

**Test.** `TestALineThatEndedInTheSettledPartOfARestartGivesItANotice` in `internal/leases/control`. The story `line-ended` of `test/known/gaps/owners.py` passed as it was. It now has a longer stop, and is expected to fail.
