# spools-1: a `ClaimSource` whose listing had failed ended all its claims

**Found by** a tester, as spools-1.

**Showed.** The manual's loop next stated progress with no claims, and a covering range became the final caller. `Close` did the same.

**Cause.** `IsOpen` stayed true, and progress ends a listing.

**Fix.** A `Send` that fails during a listing ends the epoch, so the loop lists again, and `Close` fails.

**Cost.** Such a listing starts from its beginning. The agents send failed parts again themselves, and set `Resumes`, so that a large one still finishes on a bad link.

**Test.** `TestAClaimSourceWhoseListingFailsMustListAgain` in `client`.
