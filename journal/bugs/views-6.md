# views-6: `S0` was still good if its protocol was `6.0`

**Found by** a tester, as views-6.

**Showed.** [senders-8](senders-8.md) remained for other spellings.

**Cause.** An unknown protocol was taken for UDP.

**Fix.** It is refused.

**Cost.** None.

**Test.** A case of `TestNoReplyIsAFailureByItsProtocol`, which fails without the fix.
