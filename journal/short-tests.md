# Tests in five minutes on two cores

## The problem

The README's test command took 14 minutes on two cores in release 0.4.1, and about 20 once 0.5.0 had begun. A newcomer should not wait over five.

Each of 1,611 tests was run alone with `GOMAXPROCS=2`, on a busy machine. They took 2,194 s of CPU, without the fault test. Two cores have 600 s in five minutes, and a first build takes about half of that.

| Keep the tests under | Tests | CPU, in s |
|---|---|---|
| 0.5 s of CPU and 1.5 s in all | 1,309 | 70 |
| 1 s and 3 s | 1,373 | 112 |
| **2 s and 5 s** | 1,433 | 194 |
| 3 s and 8 s | 1,459 | 245 |

## Options

| Option | Verdict |
|---|---|
| Fewer seeds and smaller workloads | Not tried. The tests would find less |
| Slow tests behind a build tag or a variable | Not built. `go test -run NAME` would then pass without running anything |
| **`go test -short`, with a first line in each slow test** | Built. No test changed otherwise, and CI runs both forms |

Seven slower tests stay in the short run, so that it still covers real nodes, an import, two regions, a silent source and Raft under faults.

## Measured

`taskset -c 0,1 go test -short ./...` took 4 min 46 s with an empty build cache, and 2 min 25 s with a full one and `-count=1`. Those are single runs at 7c97d3a5, with the modules already downloaded, beside a load average of about 20 on the other cores.
