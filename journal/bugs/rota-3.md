# rota-3: a page stayed while one copy was down, though every request was served

**Found by** a tester, as rota-3.

**Showed.** Both copies died, and one came back. The page stayed for 12 minutes.

**Cause.** The errors of the total outage stayed in the relay's sum until 30 times as many good requests had come.

**Fix.** [A log vouches only for what it shows](../lost-pages.md#5-a-log-vouches-only-for-what-it-shows).

**Test.** `TestARelayWithACopyDownPagesOnlyWhileItsLogDoesNotShowItsClientsServed` in `internal/outage`.
