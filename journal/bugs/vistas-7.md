# vistas-7: `whois` and its history disagreed before the first window

**Found by** a tester, as vistas-7.

**Showed.** One said `unsure`, and the other `never_leased`.

**Cause.** Only `whois` knew that sources report no lease that ended before they began.

**Fix.** Both do, for a time that lies wholly before the cluster's record.

**Test.** `TestWhoisAndItsHistoryAgreeOnTheTimeBeforeTheRecord` in `internal/query`.
