# probe-2: a floating address's last calls went to the wrong service

**Found by** a tester, as probe-2.

**Showed.** 100 calls to `db-blue` and then 50 to `db-green` were final as 49, 67, and 34 to the address itself.

**Cause.** A node answered for an address only from the machine that has it now.

**Fix.** It answers from every machine that has forwarded the socket, and the call's mark says which took it. A machine also states a call for an address that it has just lost or gained. The script gives 100 and 50.

**Cost.** A call that is judged in the tenth of a second in which the address moves may give a notice, though it is followed.

**Test.** `TestCallsToAnAddressThatMovesGoByTheMachineThatTookEach` in `agent/internal/probe`.
