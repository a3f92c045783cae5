# moors-4: the settled part of a closed program's stop can lack its notice

**Found by** a tester, as moors-4.

**Showed.** A line stood behind an unsent tenant, and ended before the program was back. Its windows had no `leases_unwatched`.

**Cause.** [That notice](bug-heirs-5.md) comes only if a range or a line also lies in the part that is open.

**Fix.** None. The line may be archived by then, and applying a request reads no archive. A notice in any case would be on every window of a job that starts and closes again and again, also where there are no ranges or lines.

**Cost.** None.

**Test.** The story `line-ended` of `test/known/gaps/owners.py`, which is expected to fail.
