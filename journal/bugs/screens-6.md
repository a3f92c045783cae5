# screens-6 and others: the map said false things

**Found by** two testers of the map. `TestThePageSaysNothingFalse` in `internal/serve/web` has a story for each, but for screens-12.

| Id | Showed | Cause | Fix |
|---|---|---|---|
| screens-6 | A real caller "was a ghost" | One moved sample spoke for the pair | A pair with a confirmed path says only that some flows have moved |
| screens-7 | A dead path read "10.0% failing" | It had its pair's share | It says only that it is failing, in the commands too |
| screens-8 | The timeline froze for 2 minutes after a stall of 12 s | A question rests for ten times its last duration | It goes by the quicker of its last two |
| screens-9 | Search named the owner at another time in the line | It picked a time by its format, and missed `-03` and `(EST)` | Each time is offered, in the line's order, and those zones are refused |
| screens-10 | Search took a browser's version, or found no IPv6 address | IPv4 came first, and a colon or a port was part of the address | Addresses are in the line's order, and both readings are offered |
| screens-11 | A relay's page said "peak 0/s" | A series has no relays | No peak of zero is given, and relays link to their page |
| screens-12 | "Finality waits for 17", of 208 | The number is that of the rows | The title says so, and lease sources come first |
| screens-13 | One caller behind two gateways was "2 hit" | Paths were counted | Callers are |
| screens-14 | A filter hid a radius's failures, and "0 of 7 match" stood above a match | The tables were left out, and only edges are counted | They stay, and the count says "edges" |
| screens-16 | Pause and Resume changed the range's length | Resuming went to the nearest usual one | It keeps the length |

**Cost.** None.

The [rest](screens-11.md) were fixed later.
