# shifts-2: after a restore, a static line gets the calls of a lost tenant

**Found by** a tester, as shifts-2.

**Showed.** A job borrowed a line's address between the backup and the restore.

**Cause.** Only ranges are put in doubt, and [the addresses of known tenants](bug-tapes-4.md).

**Open.** No fix was tried. With that job and without it the restored cluster gets the same requests, so the doubt would take the lost time from every static line.
