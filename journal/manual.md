# A manual that a newcomer can read

## The problem

The README and the docs had 63,500 words and no tutorial. Three quarters of the README was a list of bugs. Each fix had added its corner case to a page, so the pages read as a specification,
in words that only the code defined. The README's own example ended in three warnings and "NOT AN ALL-CLEAR", because its simulated sources had stopped before the question was asked.

## Options

| Option | Result |
|---|---|
| Compress the sentences | That is how the old pages came to be unreadable |
| Keep the old pages as a reference, behind a short guide | Not tried. Two texts of every rule would drift apart |
| **Write by task, and leave out what no task needs** | A third of the words |

Each fact that left the manual and that someone still needs has one home:

| Fact | Home |
|---|---|
| The exact meaning of a field or a warning | The comments of package `api`, from which the OpenAPI description is made |
| A flag, or a file's columns | The command's `--help` |
| Thresholds, corner cases and old runs | The decision that they belong to |
| Which test holds a promise | `test/README.md` |

Descriptions of mechanism that the code's comments and the formats already give were dropped. The old pages are whole at 69050a60.

## Wrong guesses

- **The simulator makes a good first example.** While it runs, its answers have ghosts and warnings by design. Once it stops, they warn that no source reports. Two small files give a final answer in seconds.
- **The runbook need name only alerts.** Its test also looks for the recording rule, and failed until that was back.
- **A question can follow an import at once.** The first try found its range not yet watched. The README now runs `recompute --wait` in between, which also checks the result.

## A newcomer's walk-through

Someone who had not seen the project followed the README and the tutorial from a fresh clone at 57a12132. By the manual and `--help`, they then connected a shop of nginx, HAProxy, PostgreSQL, Redis and small HTTP services.
It ran in network namespaces on one busy machine. Each of two regions had three nodes with TLS, a probe and a static lease source. East also had nginx's access log, and Prometheus with the manual's jobs.
Everything below was done once, by hand.

| What stopped them | Cause | What changed |
|---|---|---|
| Run with no pauses, the tutorial's steps 3 and 4 found no caller, and step 5 an unconfirmed one | An answer trails an acknowledgement by up to a second | The tutorial waits. Five runs without pauses, begun 2 s apart, and one with pauses of 15 s gave its callers and states |
| Callers with pooled connections were missing, under a `flows_lost` that never ended | Their connections were older than conntrack, which the manual's remedy had just turned on. Only the probe's code said so | The manual says to reconnect them. Listing them as possible callers is a known issue |
| A command for the second region failed on its certificate | The steps changed `--to`, but not the credentials | The page sets all three variables |
| After two disks were lost, `leasemap sources` could not give the names for `--await-flows` | It needs the flow logs' leaders | The runbook points to the agents' logs |
| `explain --by` had nothing for an edge behind the ingress | It reads flows, and not requests | The manual says so |

| Drill | Result |
|---|---|
| Checkout answers 500, and later dies | It was the only root each time, and `LeasemapRootFailing` fired, once during a cut |
| West's lease source is killed for 4.5 minutes | Its flows were parked. Four callers' final counts for 260 s of that time equalled their own records: 1,280, 1,282, 1,281 and 1,276 |
| The regions are cut for 3.3 minutes, while an address in west changes hands | Answers were partial. After the healing, east gave the new tenant the 837 calls that it had recorded in 170 s |
| Restart, empty disk, `nodes replace`, `nodes override` | Each ended healthy within seconds |
| Replace a token, renew certificates, replace a region's authority | No program needed a restart |
| West loses two disks during a cut | The runbook's steps worked, and the regions found each other again |
| Retire a probe, and a region | Both worked |
| The Go snippets and the JSON examples | The snippets compiled, and a cluster took what both sent |

The restore left one of west's leased ranges with no owner for 3 minutes, until the cut healed and `region:east` could list. That source can't lease west's addresses, but `DoubtRanges` doubts every range, whatever the source's scope.
The answer says "unknown" and has a notice, so it was left as a known issue.

They did not try Kubernetes, Hubble, sign-in, backups to S3, the web map or `recompute --claims`.
