# A source rewrites only its own claims

## The problem

An event can't be revised, and one source's acquire ends another's lease. So an agent forged two tenants to say "unknown", and asked the map for
its rivals before it acquired. With leases up to 90 s late, no question could win that race. Testers found it six times (lists-1, feeds-1, feeds-8,
claims-1, claims-3, wires-8), and each fix left a remainder. The journal twice rejected the exact fix as too wide.

## The rule

A claim has a sure period, a possible one, the time since which the tenancy is known to exist, and what it yields to. At each instant the newest
revision counts that had arrived before the instant was fixed. Take the claims that are possible, and drop those that yield. If the rest agree and
one is sure, it is the owner. Stored acquires take part as sure claims.

An epoch begins with a listing, and is closed by whatever may have lost a revision: a restore, a retirement, or another opening.

## What was chosen, and why

| Question | Choice | Rejected |
|---|---|---|
| What makes a claim *later*? | A field, `since`, which may be absent | The start of its period. A line that is merely found after a lost directory would then end the lease that had replaced it, which is lists-1 again |
| How are revisions ordered? | One number for each request of an epoch | A number on each claim, which senders must store, and which makes every listing append a record for every claim |
| Who numbers epochs? | The cluster, from its clock | The sender. The last request of a listing could then reach a restored cluster and end all that the others had listed |
| What ends a listing? | The epoch's first progress | A flag, which progress already implies |
| What of a claim that is left out? | Sure to the former progress, and possible until the listing | Ending it at the progress, as events do, gives that time to a range or a static line |
| Where are revisions stored? | As records beside the events, so the join, the archive and backups are as they were | A second table, with its own archive |
| Are imported rows claims? | No: an acquire carries its term's `end` | A release in a later file would not end a claim, and a file that 0.4.1 imported would no longer be a repeat |

## Measured

`TestTheOwnerIsTheTrueOneOrNobodyAndEqualsARecomputation` plays 40 fleets of 6 addresses for 300 s, so it judges 72,000 seconds. For b3e646f6 the same
fleets were flattened as its agents would: until-released acquires, two blanks for possible time, and `ask_vacant` each second to take an address back.
That sender was written for the comparison. It is not the old agent, and does not ask about rivals.

| | Fleets with a wrong owner | Wrong seconds | Seconds with the true owner |
|---|---|---|---|
| b3e646f6, with no faults | 40 | 997 | 63,303 |
| Claims, with lost, delayed and repeated requests | 0 | 0 | 60,350 |
| The same, with restarts, retirements and restores | 0 | 0 | 57,217 |

The time for which an operator has retired a live source is compared only with the recomputation, since retiring says that its tenants are gone.

Two planted faults showed at once: taking a delayed revision failed the first fleet, and never hiding a claim failed 34 of 43 seeds of the table's own test.

| One run on a busy machine | 10,000 acquires | 10,000 claims | 350,000 acquires | 350,000 claims |
|---|---|---|---|---|
| A first listing | 0.11 s | 0.14 s | 2.0 s | 4.2 s |
| Its longest request | 65 ms | 92 ms | 113 ms | 472 ms |
| Memory for each | 134 bytes | 177 bytes | 130 bytes | 181 bytes |

A retirement is one entry. For 300,000 claims it took 2.2 s, against 1.3 s for as many acquires, and over 4 s on a crowded cluster after four listings (epochs-5).

An address with claims has no checkpoints, because a revision reaches back to the fixed time. A read costs all its records in memory.

## Wrong guesses

- An undated claim first ranked at the start of its possible period. A short tenancy just before it could then end it for good. It ranks at the start of its sure period.
- The possible remainder of a claim that was left out first began afresh. A dead node that had long yielded so came back, and blanked its successor.
- Epochs seemed to order everything. But an opening that the cluster has never seen looks new, so a job's delayed run undid its next one (epochs-1). A bare one held settling for good (epochs-6). An opening must now have its progress or its clock.
- `last` counted only the starts of claims as progress, so retiring a job erased a claim that had ended (epochs-2).
- The remainder of a claim that was left out outlived that claim's next revision (epochs-3).
- Memory alone seemed enough to judge lateness. A repeat of an archived claim, or of a row that 0.4.1 had imported, then left a false notice (epochs-4, terms-2).

## Three guesses that went with it

- **Imports after a restore** (vouch-3, vouch-18). 0.4.1 trusted them until any other source came, and told an import by its name. Nothing in a backup shows whether a
  lost import ended a lease, so that fact can't be had. Every lease of a source that had stopped is now unknown, with a warning, until it is sent again.
- **Routes with no source** (backup-6). A listing ended them if its source had leased the gateway. Now only a source that claims the very same route takes it over.
- **The greatest clock** (vouch-11). A `last` with no run had to pass every clock that its source had ever sent. It now has to pass only that of the `last` before it.
  If that one was itself ahead, it is refused with the advice to name a run. vouch-10 was an agent of 0.4.0 with neither; agents now end by their epochs.

## What could not be deleted

The plan was to delete listings of events, rivals after a restore and the ordering of runs, about 1,200 lines. They stay for two reasons. Senders of plain
events still need them. And a control log keeps up to 50,000 entries after its snapshot, which replicas begin to replay at different places, so an old entry
must apply exactly as it did. Only vacancies and rivals in answers, which no entry depends on, are gone.

## Fine points of claims and epochs

A claim is named by its `address`, `workload` and `id`, or by its route and `id`. Sending that name again replaces the claim for all time that has not settled, and with neither period retracts it. One that gives settled time other periods, or that would have changed an owner or a route in it, is listed under `too_late_claims`, and leaves a notice. In a listing only the second counts, and a claim may leave out its own beginning.

To tell a new name from an archived one, a node may have to read its lease archive. It does so for each new claim in its first minutes, and then for about 1 in 100 for each file. That share rises if the cluster takes over 10 new claims a second, so a busy sender should count its `id`s upwards, as the agents do. An `id` that is longer than the source's earlier ones, or as long and later in byte order, needs no read. A node does not look in a damaged file.

The owner or backend at time t is found like this:

1. Take the claims that are possible at t. An acquire or a route event that holds counts as a sure claim since its own time.
2. Drop those that yield. One claim is later than another if its `since` is. A claim with no `since` is later than none, and itself yields as if it began with its sure period. An event that is not `until_released` yields for good.
3. If the rest agree on the service and its role, or on the backend, and one of them is sure, that is the answer. If none is left, a [range](../docs/addresses.md#ranges) may have an owner. Otherwise there is none.

### Epochs

1. Send `"open": true` with a new `run`, and with your `clock` unless that request has `complete_before`. The answer has an `epoch`, which you repeat in each later request.
2. Send all your claims that reach past `settled_before`, and your last `ready` or `unready` for each service, in any number of requests. Settling waits for this listing.
3. State `complete_before`, which ends the listing. From then on, send only the claims that change.
4. On the refusal `stale_epoch`, start again. It follows a restore, a retirement, `last`, another opening, or a move to another cluster.

If you were not watching for a time, and changes in it may have left no trace, send it as `unwatched`, with `from` and `until`. Its windows get the notice `leases_unwatched`, and it is a [gap](../docs/scopes.md#gaps). If you only missed some tenants' addresses, list those times in `unreported`, up to 64 different ones in a request. Each has `from`, `until` and perhaps `in`, a prefix that holds those addresses. Repeat a time for more prefixes. If you have lost your own record, send `"relist": true` in the listing.

If you drop ended claims once their time is acknowledged, end each listing with `forgotten`, from the first progress that any cluster has taken to the last. You may narrow it to the time of what you have dropped, with `until` equal to `from` for nothing. A restored or empty cluster takes the part that it lacks for [lost](../docs/finality.md#after-a-restore). The agents and the Go client send it.

Send one request at a time, each with a greater `revision`, so that a delayed one is refused. An opening is refused if its `complete_before` is behind the source's last statement, or if the source has stopped and its `clock` is behind that statement or the last opening. An opening with `last` needs `complete_before`.

A claim that a listing leaves out is sure up to the source's former progress. It stays possible from then until the listing, unless a later tenant is sure or it is sent again. If the source had stopped, the windows that have settled since get `lease_too_late`. The events that the source had sent end at that progress, and so does an event that an early release stored with no source, if the listing claims the same. Retiring a source ends its claims at its progress, and a new listing brings them back. `last` leaves them standing. A claim with a `since` keeps its first sure instant through both, so what has yielded to it for good does not come back. That instant ends no claim of its own source, workload, service and role.
