# backup-4: the oldest hour kept its counts and lost its notices

**Found by** a tester, as backup-4.

**Showed.** A final window that named a previous tenant lost its `lease_too_late` as retention neared it.

**Cause.** Notices were dropped to the window, and counts by whole hours.

**Fix.** Notices and watched time go by whole hours too. Entries of 0.4.0 replay as they did.

**Cost.** Up to an hour more of notices.

**Test.** `TestSkewedClockMarksItsWindowsUntilTheyExpire` in `internal/leases/control`. It expected the bug, and now fails without the fix.
