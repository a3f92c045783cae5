# Every rule about fixed time goes by the source's own

## The problem

The rules for lost time, thinning, roles and memory were written for one fixed time. [Scopes](scopes.md) were written beside them, and give a
source that is passed over a fixed time of its own, which may be hours older than the archive's horizon. The two compiled together, and each side's tests passed.
Six tests that crossed a rule of one with the other all failed. Reading each use of `FixedBefore` and of the horizon then gave a dozen more stories that failed.
They are in `internal/leases/control/passover_return_test.go`.

## The rule

Code that asks whether a time is fixed names whose: a source's (`fixedFor`), an address's (`unfixed`, `horizonOf`), or anyone's (`oldestFixed`).
`FixedBefore` alone is only for what no source that is passed over can send.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A range around a returning source's scope is fixed already. How does it lose that source's lost time? | Each part of the scope gets the doubt. If the archive may have the range, any range of a wider size that was ever leased is taken to have had an owner | Reading the archive, which applying an entry never does |
| A single IP in such a scope | A doubt that yields to any tenant | A plain doubt, which would take the IP from a tenant that is known |
| How long is a source's lost time kept? | Until the oldest fixed time passes it, since a passed-over source's range may come that late | Until its own does. That range then owned the lost time |
| A role that a returning source retracts, and that an archived lease had too | Each cut notes when its records first had each role | Keeping any role that began before the horizon, which differs from a recomputation |
| Events that a silent scope keeps in memory | Their senders are refused at 25% of memory, as a source that is far ahead is, which leaves the others 5% | Not counting them. The table could then take 70%, and it doubles while it is cut |
| A pattern's routes in another region, where fleets differ | The port is exported as unsure | Each machine's own routes, which is a claim for each port of each machine |

## What the generated fleets showed

`TestSourcesThatArePassedOverLeaveNoWrongOwner` left more to nobody than its model, which began lost time at the cluster's fixed time, and had none at passing over.
With both mended, all 108,000 seconds of 60 fleets equal the recomputation, and none has a wrong owner outside a retirement.

Its bound then failed: 63% of the seconds had their true owner, and it asked for two thirds. With the same silences and nobody passed over it was 65%, and with no silence 71%.
So a silence makes the time that a restore loses longer, whatever settling does. With silences the bound now leaves that time out, and asks for three quarters
of the rest. That has 76%, and 83% with no silence. A first guess of four fifths failed.

## Replay

None of this applies without a source that is passed over, so older logs replay as before. That was checked once with release 0.5.1's own code:
142 stretches of generated requests, with 18,697 entries, each gave the state that 0.5.1 had reached.
