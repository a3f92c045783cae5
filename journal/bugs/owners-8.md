# owners-8: lowering retention stopped the control log

**Found by** a tester, as owners-8.

**Showed.** A source had said `ready` for one service 200,000 times. After `settings set retention 1d`, no lease request was taken for over 35 s.

**Cause.** For each expired statement, `readinessTable.without` walked the whole run of equal ones.

**Fix.** It finds each source's last run once. The statements that stay are the same.

**Cost.** None.

**Test.** The scene "ready again and again" of `TestNoRequestCostsTheSquareOfItsEvents` in `internal/leases/lease`. It takes 0.3 s, and over 60 s without the fix.
