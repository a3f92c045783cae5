# senders-9: a blind spell in an outage got its notice on later windows

**Found by** a tester, as senders-9.

**Showed.** A window in the midst of the spell was final with no notice.

**Cause.** An earlier batch stated progress past the spell before the batch that carried its reason arrived.

**Fix.** A spell holds progress as a loss does, until a request that reports it is stored.

**Cost.** A blind probe's progress is one request behind.

**Test.** `TestProgressDoesNotOvertakeAReportOfBlindness` in `client`, which fails without the fix.
