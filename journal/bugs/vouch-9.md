# vouch-9: `claims_from` hid a source that came late

**Found by** a tester, as vouch-9.

**Showed.** A static agent reached a new or restored cluster after windows had settled. They named another owner, with no notice.

**Cause.** The fix of [strays-8](strays-8.md) had a source claim nothing settled at any map that did not know it, also one that should have waited for it.

**Fix.** That fix is undone, with its fields. Such windows have `lease_too_late` again.

**Cost.** strays-8, a needless notice, is open again.

**Test.** The tester's scripts. No Go test was added for the removal.
