# The agents send claims, and read nothing of other sources

## The problem

The ledger knew when each workload surely and possibly had an address, and flattened that into events, which can't be revised. An acquire also ended other sources' leases. So the ledger invented two tenants to say "unknown", and asked the map about rivals before it wrote. Leases come up to 90 s late, so the answer was out of date whenever it mattered. Six bugs were left with that race: claims-1, claims-3, wires-8, feeds-1, feeds-8 and lists-1. Four more came from vouching for time that the source had not watched: feeds-23, routes-1, wires-9 and wires-13.

## The rules

1. A tenancy is sent as claims: sure while it is the address's one owner in its own fleet, and possible while it may be and nobody is sure.
2. A claim's `since` is the earliest that the stay may have begun. It never changes when the claim is said again, so a restart, a retirement, a new name or a new owner takes nothing from another source.
3. Time between the last snapshot and a fact's last write goes to nobody (`round.unwatched`). The kinds of fact differ only in what dates the write.

| Fact | Its last write |
|---|---|
| A pod's service, role or routes, in a watch | The arrival of the version that changed it |
| The same, in a list | The time in `managedFields`, or the present if there are none |
| A Service's selector | The arrival of that version. After a gap, the present if its version has changed |
| A Service's owner | The last relabelling of the pod that has had its labels longest. After a gap, also the creation of its oldest pod |
| A node's address, or an endpoint | The arrival of the version that added it, or in a list, `managedFields` |
| A static line | The file's modification time, after a time with no reading. The mending, if a file with a mistake contradicted the line |
| A pod on a dead node, after a gap | The present |
| A host's address | The first answer since one had expired. Until that answer, the address is only possible |

## Options

| Option | Result |
|---|---|
| Send each tenancy's two spans as they are | Not built. The map knows nothing of bases, of a node that hosts a pod, or of a run that disproves a rival, so each of those would have become a conflict |
| Work the claims out afresh in each round | Not built. The book forgets past tenants, so a Service's claim would grow back over their time, and be too late. The book keeps each tenancy's claims instead, and revises them only from its progress on |
| `since` is when the source first saw the holder | Not built. A node that is first seen dead, or any holder after a lost directory, would outrank its successor. Kubernetes objects use their creation |
| A new static source's lines have no `since` | Not built. A line could then never take over a Service's address or a lease that nobody released. Starting a source is the operator's word that its lines are true now. Only after a lost directory do lines have none |
| A pod on a dead node never yields, as in 0.4.1 | Its successor was one of two claims for as long as the pod stayed listed. It now yields as its node does |
| A running source clamps its claims to what a new map has settled | It would close strays-8 and reopen [vouch-9](bugs/vouch-9.md), in which a wrong owner was final with no notice. The source can't tell a map that should have waited for it from one that need not. strays-8 stays |

## Wrong guesses

- On upgrade, a lease first got the start of its tenancy as `since`. A dead node then yielded to its own later acquire. It now gets the time of its last acquire.
- Leaving forgotten routes out of a listing seemed enough. But another source's route then held for this fleet's gateway, for the time that a restore had lost. A listing now says that the backend is unknown for that time.
- A static line was first taken for a statement that holds through any stop, since the file's one modification time costs every line the whole stop. A tester changed a line and put it back, and got a wrong final edge. The time can be had, so the rule now applies, at that cost.
- Only pods and Services were dated at first. The same tester moved an owner and moved it back through a node's addresses, an EndpointSlice and a Service's pods. Addresses now carry their own dates.
- An object with no `managedFields` was taken to be unedited. A node that is created empty never gets any.

## Results

`TestRandomTenantsOfTwoSourcesKeepTheirTimes` runs on a real cluster. With the code of b3e646f6 all 12 seeds fail, 7 of them first with a wrong owner, and 20 of the 27 scenes of `TestBesideOtherSources` fail. All pass now.

Within one fleet, the change to claims altered nothing. `go test ./internal/kube -run RandomPods -more-seeds 150 -first-seed 200` gave the same 93,708 unattributed calls of 373,511 before and after, and the same two wrong ones. Those are in seed 208, where a pod runs without the API server ever listing it.

## Limits

- **What is removed leaves no time behind.** If a pod's service label or annotation is removed before the source ever sees it, nothing in the API shows that it was there. Nor does a pod of another service that a Service selected beside its own for a part of a gap. Doubting every object that may have had such a past would leave the whole fleet unnamed for each gap, so these stay known issues.
- **A restore from before a change of settings** leaves the time from the backup to the change to nobody. 0.4.1 kept its former identities to say a part of that time again.
- **A stop of over a minute** now leaves hosts' addresses to nobody, where 0.4.1 assumed that an address that is in both answers had stayed. A kubelet writes its node's status every 5 minutes, so a longer stop does the same to nodes' addresses.

## Fine points of static lines

The command keeps running, and reads the file each second. A line counts from when it is first read until it was last read. While the file is empty or has a mistake, the log names the line, the last good lines stay in force, their host names are still followed, and no progress is stated. Where addresses change hands, edit the file before the new machine starts.

- **Other sources.** A line takes its address over from a Service or a plain lease that had it before. A later tenant takes it from the line, which has it back as soon as that lease ends. A line that two files have goes on when either source is retired. After a lost `--dir` nothing shows how old a line is, so an address that a Service or an earlier tenant also holds has no owner, with a notice. To give it to the line, take the line out and put it back. All this holds for a range too.
- **Stops.** The file is a declaration, and only what the command has read counts. A line that is the same after a stop keeps its owner through it, whatever the file said meanwhile. The addresses of a line that was added, changed or taken out go to nobody for the stop. A host's addresses go to nobody if a stop, or a failure of the resolver, lasts over a minute.
- **Ranges.** An address's own lease beats any [range](../docs/addresses.md#ranges), and a narrower range beats a wider one.
- **Host names** need a dot, and start their line. Each is resolved every 2 s, by this machine's resolver or by `--resolver`; use the one that the callers use. An address stays a host's for a minute after the last answer that had it, or until another host's answer has it while its own does not. A lookup that fails is no answer, unless it says that the name has no address. That goes for IPv4 and IPv6 apart. One that two services' hosts give at once goes to neither.
- **Spreadsheets.** Spaces, tabs, commas and semicolons all part the fields, and a service is one word. The file is UTF-8, or UTF-16 with a byte order mark. A heading needs a `#` before it.
- **Names.** The source is `static`, or `static-CLUSTER`; a second file needs its own `--source`. `--local` works as [above](../docs/connecting.md#several-clusters).
