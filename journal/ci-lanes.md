# CI in four lanes

CI ran its steps in turn, and took 35 minutes on 32 cores.

| Tried | Result |
|---|---|
| Every step at once, unchanged | The load average passed 600, and tests that wait for real clusters failed |
| Four lanes, with the steps that only compute at a lower priority | 16 and 15 minutes, both beside much other work, and 205 to 235 minutes of CPU |

The lanes are `test` then `agent`, `faults` then `race`, `race_core`, and the linters, release and fuzzing. The longest is `race_core`, where `replica` alone takes about 10 minutes.

Three things were taken out, none of which could find a fault:

- The known issues' scripts, whose results never failed CI. `go run ./test/known` runs them.
- The race detector on the three simulated suites, which run on one goroutine. The goroutines that take a backup are still checked, through `node` and the commands.
- The race detector on the test of 150,000 pods. The agent there is built without it, so it slowed only the stand-in API server, which timed out in both runs above.

## Three stages, since 0.5.1

In four lanes, the tests that wait for real clusters shared the machine with each other and with the race detector, and three landings were lost. So the steps now run in three stages, and the fault tests have the last to themselves.
The known issues' scripts run after that, for five minutes and the time that those under way need. They can't fail the run.

## With parking and regions, since 0.6.0

The new steps joined the stages of their kind, and no stage was added. These times were taken one step at a time, on a machine with a load of 15 to 180.

| Step | Took | Runs |
|---|---|---|
| `incidents`, `rolling` | 125 s, 131 s | After `cilium`, in the second stage |
| `parking`, `regions` | 153 s, 271 s | Beside `faults`, which took 330 s, in the third |

Most of the time of a test with plants goes on checking the record again for each. The 108 plants of the main run took 490 s between them.

## Fine points of tests that are run by hand

The scenarios are scripts in `test/e2e/testdata`, whose lines `script_test.go` describes. Each is played in its given order, reversed and shuffled. To play another folder of scripts:

```sh
LEASEMAP_CASES=/path/to/scripts go test ./test/e2e -run AnotherFolder
```

`go test ./test/e2e -run EachIncident -each-incident` plays a drain, a cut and a reboot in four regions, on twelve nodes. Final windows must be exact, and no false caller confirmed.

(cd internal/serve/web && npm ci && npm run check)    # ESLint, and tsc over the JSDoc types
go test ./internal/serve/web                          # a real cluster in a browser; skipped unless chromium is on PATH
LEASEMAP_SCREENSHOTS=$(mktemp -d) go test -count=1 ./internal/serve/web    # also saves pictures of the pages
```

### Real inputs

| Command | Needs |
|---|---|
| `go test -C agent ./...` | Root, `ip`, `nft`, Kubernetes' servers, `etcd`, `helm`, `prometheus`, `promtool`, `amtool`, `prometheus-alertmanager`, `nginx`, `haproxy`, `traefik` and SeaweedFS's `weed`. A test skips without its program, unless `CI` is set |
| `go test -C agent/test/otel .` | Nothing more. It builds OpenTelemetry's SDK and Collector, in a module of its own |
| `go test -C agent/test/cilium .` | Nothing more. It builds Cilium's own Hubble servers, in a module of its own |
| `LEASEMAP_EARLIER_AGENT=FILE go test -C agent ./cmd/leasemap-agent -run EarlierRelease` | Root, and an earlier release's `leasemap-agent` |
| `LEASEMAP_SAMPLES=DIR go test ./internal/tools/records -run RealCapture` | `DIR/hubble/basic-sample-400-tcp-flows.json`, from `testdata` in the repository `cilium/hubble-otel` |
