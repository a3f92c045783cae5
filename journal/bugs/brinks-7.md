# brinks-7: an outage's end cost the square of its victims

**Found by** a tester, as brinks-7.

**Showed.** After 40,000 callers had recovered, another outage did not page in 100 s. It now pages in 16 s.

**Cause.** `leave` copied the list of victims for each one.

**Fix.** A step copies it once.

**Cost.** None.

**Test.** `TestAnEndAllocatesInProportionToItsVictims` in `internal/outage`.
