# Judging failures against chance and the usual rate

## The problem

A pair was failing now if 5% of its last 30 s failed, and five flows or most of them. In the simulated fleet 2% of all flows fail, and most pairs have one flow in half a minute, or none. At 100,000 flows a second and with nothing wrong, 0.4.1 called 1,509 pairs failing. Such rows read "100% failing", and took the first places of every blast radius.

The opposite error is worse. A rare caller never has many failures, a dead service may have only rare callers, and a baseline that is learned from the past soon learns the outage.

## The rule

Which pairs are listed has not changed, so nothing is hidden. A G-test decides only each row's verdict, at five standard deviations, as it already did for changes. [Failed calls](../docs/answers.md#failed-calls) has the rule, `internal/query/chance.go` the code, and `test/faults/check_chance.go` a second version that works from the recomputation.

`chance_test.go` draws random traffic at seven rates from 0.01 to 10 flows a second. False alarms are counted in 210,000 half minutes. The long outage fails 6% of 3 flows a second for six hours.

| Option | False alarms at 2% | At 3% | Median delay at 0.1 flows/s | Windows of the long outage found |
|---|---|---|---|---|
| The share alone, as in 0.4.1 | 1,445 | 5,229 | Not measured | All |
| Usual share of up to 5% | 0 | 0 | 50 s | 42 of 1,215 |
| Up to 2%, at four deviations | 3 | 132 | 30 s | All |
| **Up to 2%, at five deviations** | 0 | 21 | 50 s | All |

Three in 210,000 would be four false alarms at any time among 300,000 pairs. The bound of 2% is not tuned. The mildest outage that has the share is 50 failures in 1,000 flows over five minutes, which is 5.7 deviations above 2% and only 4.5 above 2.5%. The price is that a pair whose usual share is 3% or 4% still raises some alarms.

| Flows a second | Median delay of a total outage's alarm | p99 |
|---|---|---|
| 1 or more | 10 s | 20 s |
| 0.3 | 20 s | 40 s |
| 0.1 | 50 s | 120 s |
| 0.03 | 150 s | 340 s |
| 0.01 | 380 s | 1,160 s |

The model looks once a window, and has one caller. Its row is listed as inconclusive until the alarm. On the simulated fleet, the 1,509 alarms became none.

## A service's callers are evidence for each other

Four rare callers that each fail once are an outage. Summing all callers' flows was tried, and failed both ways. One busy caller with its own fault made every stray an alarm, and one that kept its connections hid 200 that were refused. So a caller weighs at most three flows, which alone are never conclusive. Scaling a count down only makes chance look wider than it is, so the test stays safe.

## Wrong guesses

- **Five minutes as one sum.** Six failures in a row from a caller of one flow in 10 s were diluted by its 24 earlier flows, and raised no alarm. The model allowed up to ten failures before an alarm, so a test on a real cluster found this. Only the good flows' part from the first failure on now counts.
- **That what is not ongoing is over.** A caller of one flow in 5 minutes, with 12 failures in 12, read as "failed earlier" 5 s after the last. A row whose recent flows have the share is now ongoing or inconclusive, and an unbroken run of failures counts over 20 minutes.
- **That the sums would cost little.** A map of every pair's counts made a comparison of the whole graph five times as slow. The pools are now summed in one pass over the sorted rows.

Reading each doubtful pair's series would be exact, but was not built: a popular service always has such pairs.

## The cost

`BenchmarkAnswers` gives CPU milliseconds an answer, with 2% failed flows. These are the median and the worst of three alternating runs on a busy machine. The newer build also has the targets of rejected calls and the witnesses, whose shares were not timed apart.

| Answer | 0.4.1 | With this rule |
|---|---|---|
| `callers` of 200 drawn services | 3.1, 3.3 | 4.3, 4.5 |
| `callers` of the busiest service | 7.9, 14.1 | 17.4, 22.4 |
| `callees` | 4.2, 4.7 | 5.8, 9.2 |
| `blast`, with no cache | 573, 588 | 859, 973 |
| `changes` of the whole graph, with no cache | 833, 882 | 1,376, 1,460 |

That loss is open. A verdict may need the callee's other callers, or the 15 minutes before, and each is a further reading that no two questions share.

## The start of a spell

A spell used to end at a background only after a whole minute of it within the range, so an outage that began 50 s into a range was dated at the range's start. The start is now the window from which the failures are furthest above 2%. Alone, that dates an outage by its worst stretch, so an earlier stretch joins it at three deviations. Of 413 generated rows over a 2% background, 275 were exact and 13 over 10 s early. None was late without saying "or earlier", which a row now does whenever the window before had no flows.

At first the background could be any length, and its share was summed back from the rise. That gave 279 and 11, but the start then depended on how many windows a question had read, and a mild stretch could bridge four calm minutes. The search now ends at the first calm minute.

## A limit: whom a failing middlebox hits

HAProxy's health checks of a dead spare made 42% of its relays fail, and its one caller was shown as hit, with no failed request. A flow does not say whether it is a health check, a first attempt or a caller's request, so that can't be known. What is known is whether enough relays got through to carry all the callers' flows. If so, they "may be hit". That is no all-clear, since one pooled connection carries many requests. For a spell's first 30 s the good relays may be from before it, so the callers are hit.
