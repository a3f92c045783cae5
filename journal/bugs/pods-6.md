# pods-6: new settings marked history late

**Found by** a tester, as pods-6.

**Showed.** After a restart with `--cluster`, final windows since a route's removal got `lease_too_late`.

**Cause.** The old name lifted each veto just after it began, however long ago.

**Fix.** It lifts them at the change. The new name says the routes from where its leases begin.

**Cost.** None.

**Test.** `TestNewSettingsDateRoutesAsLeases`. Each fails without the fix.
