# pagers-6: a gateway's failed retry ended `not_relayed`

**Found by** a tester, as pagers-6.

**Showed.** A gateway tried an ejected backend again every few minutes, and failed. There was no warning, no ongoing row and no page.

**Cause.** A failed relay counted as a flow that came out, and the five minutes before it were then judged.

**Fix.** The stop dates from the last flow that got through, which the relay's series shows. Only windows with no attempt count towards the verdict, so a minute of plain failures does not become a page. If the relay kept up only by its failures, the stop dates from the last of those, as before.

**Cost.** Up to three readings of series for a relay that has stopped and is retried.

**Test.** `TestGeneratedIncidentsAlongChainsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
