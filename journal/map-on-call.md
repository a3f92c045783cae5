# The map during an outage

## A total outage that reads as 8%

The map shows the API's share of the last 30 s ([who is failing now](failing-now.md)). In the demo, 4 s into a total outage, that was 8 to 13%, in red. It is true, and it reads as a partial failure. It takes 30 s to reach 100%.

| Option | Why, or why not |
|---|---|
| The recent share alone | Red within seconds, but a total outage looks like a small one for half a minute |
| The share since the spell began | The spell's first window has good flows too, so it never reaches 100% |
| The timeline's last point | It has no relays, and on an hour's range a point is a minute |
| **One more question, about the last 2 s** | Chosen. It widens to the window under way. If all of a row's flows there failed, the row says so. It is asked only while a row is failing and short of 100% |

`TestWhoIsFailing` begins an outage 2 s into a window. In four runs the row was red after 2.0 to 3.0 s, and marked as total after 10.3 to 11.4 s. An outage that begins just after a window does would take 2 s longer.

The blast radius is fetched every 10 s, and its box turned red after 9.7 s. Asking again when the callers' answer begins or ceases to have failures brought that to 1.7 to 3.7 s. Changes then still listed "3 failing" under a card with 6, so every tab now takes the callers' failures from the one answer that is fetched every 2 s.

## A page that refused itself

A node with two cores computes one heavy question at a time, and refuses one that has waited 2 s. A group's page has ten or more, of 0.1 to 3 s each on the Kestrel fleet, and sent them all at once. Its tables competed with its own sparklines, and a refused side question left a blank with no message.

The page now asks them one at a time, tables first. Each rests in proportion to its cost. A refusal is asked again after a second, and the page names what it lacks. The price is a round trip for each question on a node that could have computed several at once.

Three nodes shared two cores at 100,000 flows/s, on a machine whose load average went from 30 to 135. Old and new pages took turns, for 18 s each, on `billing*` and `*-api*`. The noise is large, so these are all five loads of each:

| Page | Refused | Both tables drawn | All of the page drawn |
|---|---|---|---|
| All at once | 3, 4, 16, 19, 20 | 3.3, 5.9, 15.1 s; twice not in 18 s | 5.9, 14.2 s; three times not |
| In turn | 0, 0, 0, 0, 1 | 0.7, 0.7, 2.3, 3.0 s; once not in 18 s | 2.9, 3.1, 7.1, 10.7 s; once not |

The new page's one bad load was the last, at the highest load, and began while the node may still have been computing the old page's questions. The floor for the tables is the node's time for two `edges` questions, which was 1 to 2.5 s by `curl`. Going lower needs a cheaper answer for a group, not another page.

Taking turns was first tried with no rest for the tables. It was refused 0 and 3 times in two loads, against 5 and 9, but drew the tables later: after 5.3 s against 3.3, and not in 12 s against 10.8. Those loads had no pause between them, so they don't show what the rests gain by themselves. The rests are there because four questions of 1 s, each asked every 2 s, leave nothing of the node to anyone else.

## Smaller choices

- **A pause made the range 10 s longer.** `since=300s` widens to 31 windows, and the pause pinned what was on show. Pinning 30 would have changed the figures under the reader. A live page now asks for 290 s, which widens to the 300 that it says.
- **The cluster forgets a ghost,** so its *why* page had nothing to say after a reload. One of its flows now goes into the page's address. The browser's storage would have served a reload, but not a colleague's link.
- **Arrows inside a group** looped out across those that left it, and on a phone they made one bar. A member that calls another now also stands among the callers, as in the tables. A chain inside the group is harder to follow, but no arrow loops.

## Fine points of the map's controls

- **Red** is for confirmed calls that are failing now, and for the callers *hit* behind a middlebox whose relays are. The share is that of the last 30 s, so for a young outage the row also says if *all of its newest calls* fail. A grey share is that of the whole range. If the range is an old one, the probes are silent or the answer is stale, the title gives the time in place of *now*. *Failed earlier* gives an outage's end, and *Unconfirmed failures* may be a ghost's, so neither counts in a headline.
- **The timeline** shows traffic over twice the range, and which stretches are final, settled, open or not watched. The failed part of the traffic is filled in. A rate is drawn dashed over open windows, where a dip may only be flows charged to a ghost. Amber marks are windows with a notice. Drag the range or click to go back in time.
- **Live** pages refresh every 2 s; changes, blast radius, explanations and ranges over an hour every 10 s, and at once when an outage begins or ends. A page asks its [heavy questions](../docs/api.md#limits) one at a time, and less often if they are slow. It names any part that it could not get. A row passes another only when it is a quarter busier, and never while the pointer or the focus is in its table.
- **The end of the range** can be typed, and takes effect on Enter: `18:19:24`, `3m` for that long ago, Unix seconds, or a time as RFC 3339, nginx, syslog or Kubernetes write it. Without an offset it is in UTC. An address's page has such a field for the instant that you ask about.
- **Search** finds addresses in a pasted URL, log line or tcpdump line, and opens them at the line's time. The next search is live again. If it has several times, or an IPv6 address whose last part may be a port, each is offered. It refuses a time with a zone's name, such as `EST`, or with a date such as `06.01.2027`, and says so if it finds no time. It also reads Unix times down to nanoseconds, and `3 minutes ago`.
- **Filters** take text or a pattern. They match any name in a row, middleboxes included, among all rows that the cluster has. They travel with the link, and Back undoes them, as it does a change of time or a hidden service.
- **Pause** freezes the page, but for the cluster's health. Links followed while paused are about the same range. Showing over 100 more rows of a table ends the pause.
- **Copy link** gives the view with its range pinned. Put any node's address in it. What a pinned range shows can still change until its windows are final.
- **×** on a row hides a noisy service such as DNS from the tables, and `hide=job-*` in a link hides many. It stays in the totals, is listed at the top of the page, and travels with the link.
- **If the node stops answering,** the page turns grey and says how old it is; a paused one says that the node is gone. If the node is cut off from the others, *Live* turns to *Stale* or *Partial*. Open the same link on another node. It turns to *Behind* while probes are.
