# doubts-4: a static file that is rolled back by a link or a directory passes for unwritten

**Found by** a tester, as doubts-4. It is open, and the account is the tester's. A fix that it suggests has not been tried.

0.5.0 has it too; 78f5cea8 is **incomplete**. Wrong owner, no notice, needs a stop. Breaks K13 ("written, moved or otherwise changed").

The file is a link to `current/static.txt`. During a stop, `current` points to another release, and then back. 18 of 18 calls to cache are final as db's.
With `DIR=1` there are no links, and the directory is moved away and back: the same. Two runs with links, and one without.

Cause: `placedAt` (static/edits.go) looks only at links in the path as it was given. Follow each link's target too. A directory's change time also moves with its entries, so that case needs care, or a line in the manual.

Script: `link-rolled-back.py`.

**Test.** Its script in `test/known`, which is expected to fail.
