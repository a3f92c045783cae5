# Stopped relays, the list of what is failing, and access logs

**Problem.** The search for stopped relays and the list of failing services were written apart, as were the alerts and
access logs. Together they disagreed, and each of these showed in a test of the merged tree:

- `/v1/failing` listed nothing while the rule for one service paged for its stopped relay. If a stranded caller's own
  callers failed, that caller was named the root.
- A proxy that came to keep its connections open was "not relayed", though its log showed requests served.
- Alerts skipped every `spared` row. By flows alone that also describes a dead backend whose callers have pools.

**Choices.**

| Rule | What it was chosen over |
|---|---|
| A stranded caller is a row with no flows, so its target can be a root. It needs no count to stand out among many pairs | Leaving it to the warning `not_relayed`, which pages nobody and names the wrong root |
| A logged request that got through in the last five final windows, or later, clears its middlebox and target. Where only one port or route has stopped, it must be that caller's own | Any caller's request. A log does not show the port, so a live port would hide a dead one |
| An alert skips a relay only if a log shows its callers served | Skipping all that are spared, or sparing by counts that fit retries and health checks. Both trade a needless page for a missed one |

**What failed.** We compared each `unrelayed` entry that the generated incidents of `test/e2e` were given with
`/v1/failing` of the same range. At first 4 of 1,300 were missing: the whole graph kept only the calls into a proxy
that had flows in the last 30 s. The service was still listed, but would not have been if all its callers had paused.
It now takes a link's last window from its set of windows, and all 1,300 agree.

A range of over 32 windows has no such set, so there those callers still need recent flows. The search also judges at
most 64 times of stopping for a question, which a whole fleet could exceed while one service does not.

## Fine points of a stopped relay

A call can go into a middlebox and get no further, because the backend's addresses are gone or the middlebox has stopped trying. No flow to the backend fails then. A relay that has had a good flow has stopped once five final windows had calls for it and no attempt. That takes about 2.5 minutes, and waits for a stalled lease source.

The answer then warns with `not_relayed`, even if the relay is back. While it lasts, its callers are listed under `unrelayed`, behind the first middlebox that has stopped, and their edges have `unrelayed_since` and `unrelayed_by`. If the backend is ready and a recorded fact would explain the silence, there is only the warning, and the outage has an `excuse`:

| `excuse` | The fact |
|---|---|
| `caller_left` | Callers left as the relay stopped, so the rest may be health checks |
| `probe_stopped` | The middlebox has no flows at all, and a probe stopped then |
| `skips_windows` | The relay had paused before, as a pool of connections does. That ends after 5 minutes, and six times its longest pause |
| `late_relays` | Relays of its whole time, or of its latest windows, came after those were final |
| `rerouted` | A proxy with no route has since reached another service. Twice is an excuse even if the first has no address |
