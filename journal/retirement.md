# What a retirement does

## The problem

Release 0.6.0 began to end the plain leases of a source that was retired while it was passed over. It did not tell the sender, ended them at the start of a window,
and freed the source's scope from then on. So the calls of the silence went to a range such as `internet`, and so did all calls after the source's return.

## The decision

From cluster version 9 on:

1. A source is *gone* once it is passed over or has been silent for `pass-over`. So it makes no difference whether another source was there to have it passed over.
2. All the leases of one that is gone end at its progress itself, and the time from there to the order is a gap.
3. The pools of any source that has not ended stay reserved up to the order.
4. Whenever a plain lease ends, the answer has `retired_plain`, and `retired_at` is after the release.
5. The word of a source that was retired as gone keeps no lease, nor does any source's on what it has left out. If a gone source's lease ends later, with another source, its own retirement is dated again.
6. A sender that returns while it may not yet renew must list, and the cluster renews for it, from the time that was open to it then. That is asked only of one that repeats the cluster's id, since any other may never list.

## Tried: ending the plain leases of every source

That would be one rule with no threshold. It was built twice, and run against the tests of `internal/leases/control`.

| Variant | Tests that failed | What they showed beside changed expectations |
|---|---|---|
| Every source, which must list if it returns | 27 | A lease that a restore had left unconfirmed got its owner, since the imposed release counted as its confirmation |
| Every source that has not ended, with no listing required | 19 | `TestNoRestartGivesATenantsTimeToWhatStoodBehindIt` gave a tenant's time to a range. In four tests, a sender that lists its events as first sent lost its leases |

A plain lease ends by a stored release, and comes back only as a new acquire. The cluster renews one only when no other source is behind, and a second retirement drops the renewals that wait.
So a source that is retired by mistake and comes straight back would be worse off than in 0.6.0. One rule for all needs an end that a listing can take back, as a withdrawn promise has.
Until then a source that was heard within `pass-over` keeps its plain leases, as the manual of 0.6.0 says.

## Tried: a gap for every source

All 12 seeds of `TestRandomTenantsOfTwoSourcesKeepTheirTimes` in `agent/internal/ledger` failed. An agent that is retired and comes straight back reports the time since its progress,
and a gap can't be taken back, so static lines and virtual IPs lost time that was known. Without a gap, a source that was just heard and reserves no scope still leaves that short time to the ranges.

## Cost

In 60 generated fleets with silences, which retire a source about every 100 s, the seconds with their true owner fell from 68,293 to 67,541 of 108,000.
Outside the gaps of restores and retirements they rose from 35,017 to 35,160. Without silences nothing changed. A source with no scope takes its gap from every range.
