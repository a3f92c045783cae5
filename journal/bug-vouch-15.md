# vouch-15: open

**Found by** a tester, as vouch-15, in checking the fix of backup-2.

**Showed.** A 0.4.0 agent that was retired at the backup loses its routes when it returns (unresolved, with no notice). The script needs that agent in `LEASEMAP_AGENT_OLD`.

**Cause,** from the tester's reading. Not confirmed: it lists twice with different route times, and the second listing withdraws the later route.

**Tried.** Nothing: time ran out. The next step: confirm the cause first.

**Test.** `test/known/vouch/old-agent-loses-route.py`, expected to fail.
