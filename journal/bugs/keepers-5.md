# keepers-5: a flood of lease events that overloads all nodes alike keeps moving leads, and status blames one node's link or disk

**Found by** a tester, as keepers-5.

**Showed.** **Promise:** R3; operating.md: "Nothing moves when all nodes are equally slow or overloaded". It takes overload and no fault. **Steps:** default settings. Three nodes share one core. Twelve sources each send requests of 40,000 lease events for 80 s; most get 503. **Got:** 72, 104 and 77 changes of leader in status in 95 s (96 and 72 leads given up in the logs, where counted), with no slow spell. Status says on and off that one node "is far behind with the control log ... its link or disk may be too slow or too full". Probes were hardly refused (0 and 1). **Runs:** 3 of 3, and one away-and-back under a lighter flood. Not with a core for each node, which carries this flood (0 of 1), nor with two clusters on one core (20 changes, against 15 on 7dcf193). Control (400 events a request): 0 of 1. **7dcf193: 0 of 3** (0, 9 and 0 changes). **0.4.0: 0 of 1** (6). The cores were shared with other testers, so load differed between runs; the old run with 9 changes was as overloaded as the new ones.

**Cause**, by reading. `reportTrouble` (replica/vitals.go, 7605f15) sets `trails` when its own lag passes 10 s and the roster shows no `Lag` for the others. They may be 9 s behind, or not have reported yet. Leads then return in 2 s, as in keepers-3.

**Fix.** A node also reports that it is 3 s behind. One that is 10 s behind is blamed only if most others are not even that far. With [keepers-3](keepers-3.md)'s probation, the script saw no move.

**Cost.** A node with a slow link keeps its leads while most others are 3 s behind too. Each node makes two more roster entries in a spell of 3 s without control's ticks.

**Test.** `TestANodeIsNotBlamedBesideOthersThatAreNearlyAsFarBehind` in `internal/cluster/replica`.
