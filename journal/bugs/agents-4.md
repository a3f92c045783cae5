# agents-4: a restart dropped hosts' recent addresses

**Found by** a tester, as agents-4.

**Showed.** Calls to an address that DNS gave 10 s before went to `internet`.

**Cause.** The times of answers were only in memory.

**Fix.** They are kept in `hosts.json`.

**Cost.** A small synced write after each round of answers.

**Test.** `TestHostKeepsItsRecentAddressesAcrossARestart` in `agent/internal/static`, which the code without the fix does not pass.
