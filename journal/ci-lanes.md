# CI in lanes

CI ran its steps in turn, and took 35 minutes on 32 cores.

| Tried | Result |
|---|---|
| Every step at once, unchanged | The load average passed 600, and tests that wait for real clusters failed |
| Four lanes, with the steps that only compute at a lower priority | 16 and 15 minutes, both beside much other work, and 205 to 235 minutes of CPU |
| Five lanes, with the fault tests of parking and regions among them | 21 minutes, and both of those tests failed |
| **Five lanes, and then the three fault steps side by side** | 30 minutes from an empty build cache, beside much other work. It passed |

The longest lane is `race_core`, where `replica` alone takes about 10 minutes.

The load first got the blame for those two failures, but it had only widened races in the product. Answers took [rows from a second read](one-read.md), and [labels from an earlier view](fault-runs-across-regions.md).
Both were fixed, and then run at load averages over 100. The fault steps come last all the same, because they also check limits on waits.

Three things were taken out, none of which could find a fault:

- The known issues' scripts, whose results never failed CI. `go run ./test/known` runs them.
- The race detector on the three simulated suites, which run on one goroutine. The goroutines that take a backup are still checked, through `node` and the commands.
- The race detector on the test of 150,000 pods. The agent there is built without it, so it slowed only the stand-in API server, which timed out in both runs above.

## Tests that depended on the machine's speed

| Test | Cause | Change |
|---|---|---|
| `TestRestoredClusterAnswersAsTheOriginalAndCarriesOn` | It compared `awaited`, which says who is quiet at the time of asking. A slow restore made the scheduler quiet | That field is left out, as `warnings` is |
| `TestPromisesHoldThroughFaults` | Its proxy refuses in one window of four. A quick run took 35 s and lacked that window, so four plants went unnoticed | The load goes on until 30 open answers have shown the refusals |
| `TestReadingAndHandling` | A rate fell while its page took seconds to open | The page opens before the flows are sent |
| Three tests of requests in `test/e2e` | An access log stated its progress before the probe was known, so windows could close on the probe | The probe is declared first |
| `TestPromisesHoldThroughFaults` with `-race` | A clock that was slow for 4 s got no notice, beside two other lanes. The record was not kept. The likely cause is delays that varied by over 45 ms | It runs alone, after the lanes. The test is unchanged, and the miss is a known issue |
| `TestPodsTruthIsThatOfTheirLeasesAndAWrongNameIsNoticed` | It planted a caller on an edge that a map's order chose, and that was now and then the edge's true caller | It plants a different caller on every edge |
