# limits-4: the history of one busy address killed the node that was asked

**Found by** a tester, as limits-4.

**Showed.** 64 clients asked for a day of an address that had 43,200 tenants. The node passed its 1 GiB.

**Cause.** `/v1/whois/history` always took the light gate, which runs 64 at once and never looks at memory, and its answer had no bound.

**Fix.** A range over an hour, the default included, is a heavy question. An answer with over 100,000 holders in a network is refused with 400.

**Cost.** Such questions wait their turn, and get 429 while memory is short. The address's events are still read before that refusal.

**Tests.** `TestALongHistoryIsAHeavyQuestion` and `TestAHistoryOfTooManyHoldersIsRefused` in `internal/serve/httpapi`.
