# relays-4: a bystander still ended an outage whose probe was dead

**Found by** a tester, as relays-4.

**Showed.** A virtual IP rejected web for 20 s, and web's probe died. A scraper that had missed those 20 s ended the outage as recovered.

**Cause.** A bystander was known only by its calls from the time of the failures.

**Fix.** While a source that went with the last failure is silent, only members that have failed can end an outage. So it is while nothing gets through to the port for which a virtual IP rejected calls.

**Cost.** If the route names no backend port and the dialled one differs, no other caller's good calls end such an outage. One whose victims have all gone then pages for the idle hour.

**Test.** `TestOnlyCallersThatHaveFailedEndAnOutageWhoseProbeIsMissing` in `internal/outage`.
