# A first outage, from the README alone

The manual of 0.6.0 was cut from 76,000 words to 28,000. To see whether it still has every step, someone who had read
only the README, and then the pages that it links to, set up a fleet and handled an outage.

## The trial

It ran on one busy machine: two regions from `leasemap up --regions`, a static file in each, nginx with a log reader in
front of two backends, a caller in each region, and Prometheus with the three rule files. It had no probe, TLS, tokens or
Alertmanager, and both backends were in one region, so it says nothing of those steps.

A backend was killed, and paged within 30 s. The command line and the alert's page gave the right root, both victims and
the right window for the start. The alert resolved about 73 s after the backend returned. The other backend was then
killed, and paged within 25 s.

## What was in the way

| Find | What was done |
|---|---|
| Pasted whole, the README's example gave an unconfirmed row and three warnings, in 4 runs of 4. It was final 1 to 2 s later. Its test asks until the answer matches, and so could not see that | The example waits |
| The alert's link did not open, as it is always `https://` | The manual says what to change with no TLS. A known issue |
| With logs alone, a healthy fleet always warns, and has no all-clear or comparison | The manual says so, and why |
| A region with only a lease source kept the fleet's answers provisional, until it got a log reader | The manual says so. Added to `empty-region` |
| No page said how to install the agent from a clone, that `up --regions` joins its regions, or that the log reader prints nginx's format only once it has read a line | Added |
| Starts had a needless `or earlier`, a logged gateway was said to have no log, and two texts took logs for probes or flows | [Known issues](../docs/known-issues.md#with-no-test-yet) |

nginx's format was not copied into the manual, where it could drift from the one that the agent prints and reads.
