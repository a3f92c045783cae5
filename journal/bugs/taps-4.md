# taps-4: a masqueraded UDP stream whose backend has changed hides its socket's failed calls

**Found by** a tester, as taps-4.

**Showed.** One socket sent to a masqueraded Service and to a dropped address. After a change of backend the failing edge was missing, with `flows_lost`.

**Cause.** A regression from 4008266. `crossAlone` looked the entry up by its real ends, which no masqueraded entry has, and so took the stream for one in another zone.

**Fix.** A crossing whose entry was found by its dialled ends is remembered as traced, and does not mark its socket.

**Cost.** Up to 5 MB.

**Test.** `TestMasqueradedStreamOutOfStepHidesNoFailureOfItsSocket` in `agent/internal/probe`.
