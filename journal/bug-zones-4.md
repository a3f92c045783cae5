# zones-4

**Found by** a tester, as zones-4. It is open, and no fix has been tried.

**Showed.** A dead node's copies can go to a node that can't create files, and then don't arrive (hang).

**Cause,** by reading. Placement reads `Trouble.Disk`, and not `Trouble.Unwritable`.

**Test.** Its script in `test/known`, which is expected to fail.
