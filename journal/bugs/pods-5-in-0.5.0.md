# pods-5: a half-failed lookup gave a host's calls to a wider range

**Found by** two testers, as pods-5 and field-13.

**Showed.** For over a minute a resolver failed a host's A queries and answered its AAAA ones. The host's calls were final as calls to `internet`, and nothing was logged.

**Cause.** A lookup of both families returns the one that answers, with no error. The other's addresses were taken to have been dropped.

**Fix.** A family that is missing from an answer, and that the host has had, is asked for by itself. Only an answer to that drops its addresses. Until then they stay possible, and the log warns.

Asking for each family apart from the start was rejected. The one that a name lacks would go on through the search domains, and could find another host.

**Cost.** One more query, while a host's addresses of one family are missing.

**Test.** `TestFamilyWhoseQueriesFailKeepsItsAddressesFromRanges` in `agent/internal/static`.
