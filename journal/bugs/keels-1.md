# keels-1: a restarted `ClaimSource` gave an unsent tenant's calls to a range

**Found by** a tester, as keels-1.

**Showed.** A program with the manual's loop was killed for 4 s. A job came and went meanwhile, and a covering range was its call's final, confirmed caller, with no notice.

**Cause.** Only a sender of events could say that it was fresh. One of claims had to send `unwatched` itself, which that loop did not.

**Fix.** A `ClaimSource` that has had no progress acknowledged opens with `fresh`, unless it has `Resumes`. Its listing then puts the time since the source's progress in doubt, by the rule for events. Claims now widen a source's subnets, as events do.

**Cost.** Such a restart leaves that time to nobody in those ranges and static lines, also if no tenant came. The agents have `Resumes`, and judge their own stops. A source that has called `Close` has said that there is no more, so a job that closes each time loses nothing between its runs.

**Test.** `TestNothingBehindATenantOwnsTheRestartOfASenderOfClaims` in `internal/leases/control`, which fails without the fix.
