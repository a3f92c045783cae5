# tenures-1: release 0.6.0's lease sources refused an upgraded directory

**Found by** a tester, as tenures-1.

**Showed.** A rollback before finalizing stopped the leases.

**Cause.** The fix of [deeds-8](deeds-8.md) raised the directory's version to 7.

**Fix.** It stays 6. The new fields are optional, and 0.6.0 ignores them.

**Test.** `TestStateThatIsNotThisSourcesIsRefused` in `agent/internal/ledger`, which wants version 7 refused.
