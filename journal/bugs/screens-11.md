# screens-11 and 15 to 18: the map was wrong in details

**Found by** two testers of the map.

| Id | Showed | Cause | Fix |
|---|---|---|---|
| screens-11 | A relay's timeline was empty | A series had no relays | That of one middlebox and one callee has `relays`. Its points stay as they were |
| screens-15 | A bare time across midnight had the wrong day, or was refused | It took the day of the time on show | It is the past one that is nearest to that time |
| screens-16 | "Does not answer" stayed 25 s after recovery | Each question kept its error until its own next turn | The first to be answered again clears the others, which are asked at once |
| screens-16 | A pause made a hung node's cluster healthy | Nothing was overdue in a pause | The status, which no pause stops, can be |
| screens-17 | A token of 30 KB was kept, and the form opened with an error whose advice it refused | Its pattern took any length, and no space | It takes what a node does, with or without "Bearer", and the refusal is not shown twice |
| screens-18 | `at=3m` gave the API's error | A link's `at` was not read | It is read as `to` is |
| screens-18 | A row named a front twice | It named the callee | It names the targets |
| screens-18 | `prod/checkout` did not suggest `checkout` | Only a name's start was sought | So is the part after its namespace |
| screens-18 | A date took three lines on a phone | It broke at hyphens | It breaks only before its time. The test also showed that a date in the timeline's last tick widened the page, so close ticks have none |

**Cost.** None.

**Test.** `TestThePageIsRightInItsDetails` in `internal/serve/web`, and for screens-11 `TestThePageSaysNothingFalse`. The former's gates hold requests for good, and it turns the page's timeouts off, so no story races a clock.
