# The work that was set aside

Release 0.5.1 has only fixes. Commit 63cf28fe holds the work that was done after 0.5.0 (c097749f), as one commit, since its own history was lost.
Commit d5354d12 sets the tree back. Reverting that brings the features back, and will conflict with the fixes that have been taken from 63cf28fe since.

That tree passed the full CI twice and failed it once, in a browser test that [raced the demo's clock](bugs/demo-test-1.md). It calls itself 0.5.0, and
its formats reuse that release's version numbers for other bytes, so they must be numbered anew. The figures are from its own journal, and were not measured again.

| Feature | State in 63cf28fe |
|---|---|
| Scopes and parking: a silent lease source holds up only its own addresses | Built. Five of 48 generated histories differ from their recomputation after a restore. Measured at 500,000 flows a second |
| Regions | Built, with a fault test. It met its goal in a cut, and missed it in a drain (99.63%) and a reboot (62%) |
| Access logs | Built. Errors behind a middlebox with no log page the middlebox, and not the service |
| `failing`, `path` and `unused` | Built. Some cascades give a needless root |
| Teams and tiers | Built. A service that moves to another source keeps both teams |
| Live Hubble | Built, and tested against Cilium's own servers. It had little independent testing |
| Rolling upgrades | Built, and tested at 20,000 flows a second a region against a stand-in for the next release |
| A Helm chart | Built. It has not run on a real kubelet |
| Scheduled backups to S3 | Built, and tested against SeaweedFS only |
| Sign-in by OpenID Connect | Built, and tested against a stand-in provider only |
| Kept answers for a busy node | Built. One from before a cut is stale, but not partial |
| `go install` outside a checkout, and a shorter manual | Built |

## Brought back for 0.6.0

One revert, 6de79cbf, brought it back. Taking it feature by feature had nothing to cut along, since most of it is edits to existing files with no history.
The text merged quickly. The work was in what merged cleanly and was wrong: some thirty places where a fix of 0.5.1 assumed one fixed time,
or one kind of record. [Each source's own fixed time](own-fixed-time.md) has most of them.

| Left out | Why |
|---|---|
| Holds, a redesign of closing | 0.5.1 had fixed the same bugs another way, and its rules must stay to replay its logs |
| The second rule for spared relays | It trades a needless page for a missed one |
| The guess at the gaps between scopes | It can give a wrong owner. No scope now means every address |
| The shorter manual | It lacks the facts of 0.5.1 |

Regions stay [switched off](regions-switch.md). [`dropped-tests.txt`](dropped-tests.txt) lists tests of either parent that are gone, each with its reason.
