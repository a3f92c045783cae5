# Outages that the calls can't decide

Each row has two histories with the same flows, requests and leases. A flow does not say which end dropped it, and a log's line does not say who made its status.

## The answer names both

`TestAPageNamesEveryServiceWhoseFaultWouldGiveTheSameCalls`, and the scripts `asks-2`, `sidecar-errors` and `limited-bot`, hold it to that. A second reader has confirmed these for the API, the commands and the map. The alert has no `or_root`, and so claims one history, which is the known issue alert-one-suspect. [Another reader](#another-reading) also keeps asks-2 and limited-bot open.

| The inputs | One history | The other | The answer |
|---|---|---|---|
| Calls to pay fail, and so do all of pay's. Its callee db has no other caller | pay is cut off | db dies, and takes pay with it at once | db pages, with `or_root` pay |
| The same, with two callees that still accept a scraper's connections | pay is cut off | Both die, and their exporters live | pay pages, with `or_root` both |
| A sidecar logs errors from a middlebox that has no log | The middlebox sheds load | Its backend returns them | The middlebox pages, with `or_root` its routes' backends |
| An outer gateway logs errors that came by such a middlebox | The same | The same | The backend pages, with `or_root` the middlebox |
| From its first call on, every call to a ready service's port is refused | It is dead | It is a worker with no ports, and a scrape is stale | A warning with `closed_port`. A caller whose own outage began with it pages, with `or_root` that service |
| A gateway answers one client with 503s and no backend, and serves another | It limits a bot | It sheds its main client's load | A warning with `turned_away` |

Paging both suspects was [tried](roots.md#a-service-that-is-cut-off), and makes every chain of lone callers page twice.

## The answer still pages

These are as undecidable, and one history of each must page. But nothing in the page says that the other fits too, so they remain [known issues](../docs/known-issues.md).

| Id | The inputs | Must page | Should not |
|---|---|---|---|
| oncall-5 | Calls to a leased address are refused, and no lease has changed yet | The service is down, and has 45 s | The address has a new tenant |
| dropped-port | A caller that got through now fails, and then stops calling | It gave up on a dead service | It is a scraper, the service was retired, or the job ended |
| known-answers-5 | Half of a proxy's relays fail, and it has no log | It passes the failures to a pooled caller | They are its checks of a dead spare |
| darns-9 | A proxy's backend has no address, and it calls another service once | That was a report to an error tracker | That is a lasting connection to its new backend |

Since the reading below, the alert names both suspects, the other's outage has `may_be_root`, and a middlebox is excused by [another rule](page-or-not.md).

## Another reading

Someone who wrote none of this read the first table against the rules, the alerts and a running cluster. Each row's two histories do have the same inputs.

| Rows | Verdict | Why |
|---|---|---|
| A service that is cut off, with one callee or two | Still bugs, asks-2 and alert-one-suspect | Only the root's own row has `or_root`. The other's says `caused_by` with no doubt, `/metrics/failing` has one root, and the alert wakes one team with "no other outage explains it". Those claim one history |
| Errors by a middlebox with no log, both rows | Still a bug, alert-one-suspect | The same alert |
| A port that has never answered | **A limit** | The answer gives the failures and `closed_port`, which is true of both, and such calls are by definition no part of the share that pages. The test holds it to no page. The page of a caller that fails with it is under alert-one-suspect |
| A gateway turns one client away | Still a bug, limited-bot | Not to page is to choose the bot, and the other history has over 5% of its calls fail. The excuse is a warning beside that. Counting callers is no evidence: two to seven bots paged in 23 of 40 generated stories. Some logs can say that a rate limit acted, and that fact is not recorded |

Each outage also counted only its own callers as turned away. So one served health check excused any number of clients that were shed one after another,
in 24 of 24 stories. All of a service's are now counted together, and those 24 page. So do bots that come one after another, once they outnumber the clients.
