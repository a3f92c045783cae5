# rounds-5: a request whose earlier time was in doubt was not parked

**Found by** a tester, as rounds-5, before the change was released.

**Showed.** A range's source was passed over, and returned with a lease that covered a silent backend's last answer. 20 errors stayed final on the address's next tenant, with no notice.

**Cause.** Doubts were worked out only from the records' own windows on, though a request's owners matter for up to an hour before.

**Fix.** For requests they are worked out from an hour earlier, or from the oldest doubt if that is later. So they are when a source is given up.

**Test.** `TestARequestIsParkedIfOnlyItsBackendsLastAnswerIsInDoubt`.
