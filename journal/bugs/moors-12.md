# moors-12: an agent on a link of 128 kbit/s never finished a listing

**Found by** a tester, as moors-12.

**Showed.** A static source with 2,500 lines let nothing settle.

**Cause.** Each part of 2,500 addresses has a minute, however small [its requests](tides-4.md) are, and starts over if that is not enough.

**Fix.** Each failure halves the parts, down to 312 addresses, until a send is complete.

**Cost.** The first send after an outage takes up to eight times as many requests. On that link two parts still time out first, and settling began after 251 s.

**Test.** `TestPartsShrinkUntilTheyGetThrough` in `agent/internal/ledger`.
