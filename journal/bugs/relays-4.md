# relays-4: a bystander still ended an outage whose probe was dead

**Found by** a tester, as relays-4.

**Showed.** A virtual IP rejected web for 20 s, and web's probe died. A scraper that had missed those 20 s ended the outage as recovered.

**Cause.** A bystander was known only by its calls from the time of the failures.

**Fix.** While a source that went with the last failure is missing, only members that have failed can end an outage.

**Cost.** With no source missing, such a scraper still ends an outage at a virtual IP whose victims have given up, since those failures have no port.

**Test.** `TestOnlyCallersThatHaveFailedEndAnOutageWhoseProbeIsMissing` in `internal/outage`.
