# oncall-14: a gateway's radius and changes lacked most of its calls

**Found by** a tester, as oncall-14 and oncall-15.

**Showed.** Its radius counted one backend of each caller. It never had changes of its own (oncall-15).

**Cause.** Each backend's edge was a call of its own, and the search kept one. A comparison that named a caller left out relays.

**Fix.** A caller's confirmed edges through the root are summed. A comparison of a middlebox's callees has its relays.

**Cost.** None.

**Test.** `TestAMiddleboxsRadiusAndChangesHaveAllItsCalls` in `internal/query`, which fails without the fix.
