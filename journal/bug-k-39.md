# k-39: a log with replies and no source ports draws servers as callers

**Found by** a reading, as k-39. It is open, and so has cost nothing.

**Showed.** 50 calls and their replies gave an edge in each direction.

**Why it stays.** Without source ports nothing ties a reply to its call. Two services that call each other, one on ports that its scheduler hands out, give the same rows.

**Test.** Its script in `test/known` is expected to fail.
