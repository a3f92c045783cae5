# A record for each source's copy of an acquire

## The problem

When two clusters' ranges overlapped, each acquire ended the other cluster's lease, and flows went
silently to the wrong service. With `until_released`, another source's acquire must not end a lease.
So an acquire needs the set of sources that sent it, whatever the order of arrival. And a settled
window must not change when a further copy comes, or when a source is retired.

## Options

| Option | Verdict |
|---|---|
| One record, with a set of sources that grows | The table is append-only, and is read as of earlier positions. A late copy would change settled windows. |
| A record for each copy, each counting from its own time | Chosen. Retiring a source is one more record, which takes back only its own promise. |

Only the second was built, in 7ab4481.

## What it took

- An agent that is upgraded or renamed lists all its running leases again, as new copies of old
  acquires. Calling each too late would put a notice on all history. So a copy that could have changed
  no owner is *harmless*, and gets the first copy's verdict. In doubt it is too late.
- Applying an entry still reads no file. A cut marks what stays in memory with what the archive would
  do to it, so only a marked acquire needs the archive read for a new copy.
- Conflicts are derived, and searched for only where several sources and a promise meet (96f9fd6). A
  fleet with one source pays nothing.

The seeded tests compare owners, verdicts and conflicts with a plain list, through cuts and retirements.

## Fine points of events and rivals

Corners:

- Events are copies of one if they agree in kind, time, address, workload, service and role. A missing `role` equals `service`.
- An acquire's `name` and `node` are labels for people. If its copies differ in one, the last in byte order is shown.
- Acquires at one instant that differ in workload, service or role are two claims.
- An acquire and a release at one instant by one workload make an empty lease, which still ends earlier ones.
- A release counts whichever source sends it. One by a workload that never acquired the address changes nothing.
- One end of a hop is a middlebox if the lease that owns it at the flow's time has that role.

A `/32` or `/128` is the address itself. An IPv4-mapped prefix is its IPv4 prefix, and no other IPv6 prefix covers an IPv4 address, not even `::/0`. A prefix with bits set past its length, such as `10.0.0.5/24`, is refused.

An address is a network and an IP, with no fallback from one network to another. So `10.244.0.7` in `east` never gets the owner that it has in `west`, nor that of a shared `0.0.0.0/0`. A prefix is in the network if `local` covers all of it, and is shared otherwise: two prefixes never overlap in part, so it then holds whole `local` ranges or none.

`whois` takes a network, and without one lists every network that has leased the IP. A cluster holds up to 65,534 networks. While over half are taken, it frees those whose leases are all past retention. A request has up to 256 `local` ranges.

An acquire with `"until_released": true` says that its source always sends the release. Another source's acquire does not end such a lease. While both hold there are two claims and no owner, and when one is released the other owns the address.

| Time | Event | Owner |
|---|---|---|
| 10 | `west` acquires 10.244.0.7 for cart, until released | cart |
| 25 | `east` acquires it for a job | none: two claims |
| 45 | `east` releases it | cart |

Once settled, such windows get the notice `conflicting_leases`, which names both sources. It usually means that two clusters' ranges overlap, and each needs a network.

Without `until_released`, the later acquire takes the address. If the earlier lease's release then shows that it went on for over `clock-tolerance`, that time gets the notice `overlapping_leases`. It gets none if the release comes after the overlap's start has left memory, 3 to 6 minutes behind `final_before`.

- An acquire keeps the set of sources that sent it, and a later acquire from any of them ends it. It is until released if any copy was.
- One workload is one claim. Its latest acquire that holds gives the service and role.
- Acquires that release 0.2.0 or earlier stored have no source. They end no lease that is until released, and a notice calls them `(unknown)`. Send one again with the same time, and it gains a source, even if it is older than retention.

### Retiring a source

Retiring a source releases the `until_released` leases that it has sent, at its progress. One with a later time never holds. A lease goes on if another source has also sent it, or its workload, as until released, so an agent can change its name.

If the source has sent `release_on_retire`, its other leases are released too, unless another source has sent them, and has not been retired in that way itself.

Sending the same acquire again under the retired name does not bring it back; one with a later time does. Date it at the answer's `retired_at`, or, if it is from between that and `retired_through`, later by as many nanoseconds as there have been `retirements`. One that first came after the retirement is then a repeat. If the answer has `retired_plain`, the source was retired while its listing was awaited, which ended its other leases and routes too. That is said once the other sources have reached `retired_at`, and the cluster then renews those that you have listed before. Once your progress has reached `retired_at`, list each of those both as it was and dated so. That ends no later event of another source. Answers have `retirement_listed` once the source has listed since. `last: true` releases nothing.

### Late copies

An event from before the settled time counts only from its `effective_from`; see [Finality](../docs/finality.md). A repeat gets the verdict of the first copy.

A copy from a new source, or one that adds `until_released`, says something new. If that might have changed a settled window, the copy is too late, with an `effective_from` of its own. Otherwise it gets the first copy's verdict, as it always does on an address with no `until_released` lease.

### Terms

An acquire may have an `end`. Unlike a release, that ends no other acquire of the workload, so terms may overlap or meet, and come in any order. Of copies with different ends the earliest counts, and one with a later end is listed under `too_late`. With `"sighted": true`, the end is only the last time that the lease was seen, and a later one extends it. No other event ends such a term early.
