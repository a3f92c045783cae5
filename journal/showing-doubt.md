# Showing doubt

## The problem

At a redeploy's peak there are about as many ghost edges as real ones, and a ghost can be the busiest row on the page: it carries a real service's traffic under the wrong name. Nearly every live edge is also provisional, since the newest windows are never final. One list sorted by flows, with a "provisional" badge, would put false callers on top and mark every row alike.

## What was chosen

| Option | Why, or why not |
|---|---|
| One ranked list with badges | A ghost outranks real callers, and badges are skimmed past. |
| Hide unconfirmed edges | A new caller is unconfirmed too, and may be the cause of the incident. |
| A graph with styled lines | At 9,000 callers there is nothing to read, and a layout that settles anew on each update jumps. |
| **A table for each certainty, ranked within itself** | Chosen. Place says it first; then a dashed box, a mark, a word, italics and the line's style. Colour only repeats them. |

Provisional is deliberately quiet (half a circle, a grey word), because it is the usual state. The loud split is between confirmed and not. The commands make the same split, with `?` before each doubtful row so that it survives `grep`.

The four tabs of a service each give their answer in short, with the doubtful part beside the sure one and never added to it.

## What went wrong on the way

- **The limit hid the rows that matter.** The API sorts by flows, so one quiet new caller of DNS is row 9,001. Fetching everything is 1.96 MB every 2 s for each reader, against 51 KB for the first 174 rows. The API gained `confirmed=`, and the page asks a second time only when the first answer lacks rows of one kind. The commands ask once and fetch all.
- **A real caller seemed to die.** In the demo, cart's trend fell to zero during its redeploy, because its flows sat on ghosts. Doubt belongs to stretches of time as well as to edges, so rates are now dashed over open windows.
- **"15 new callers" in a cluster four minutes old.** The range before had no flows at all. The summary now says that there is nothing to compare with. A base that is only partly empty still makes every caller look "up"; the timeline beside it shows why.
- **A ghost with one flow got the thickest line,** being the busiest on its side. Doubtful lines are now always thin.
- **`--watch` cut the ghosts off.** On a 24-line terminal the confirmed table filled the screen. Tables now shrink until the page fits.
- **A gateway had "no callees".** Its outgoing flows are relays, which are never edges. They now take the callees' place on its page.

The page doubts itself too. A paused node accepts connections and never answers, so waiting for an error is not enough: an answer that is 5 s overdue turns the page grey and says its age.

## Holding still

Rows are patched in place by key, so focus and selection survive an update. A row passes another only when it is 25% busier, and never under the pointer. The 25% is a guess; no other value was tried.

## Measured

Headless Chromium 156 with an empty cache, from the start of loading until the callers are drawn. Three nodes and the browser shared one 32-core AMD EPYC machine with other work, at load averages of 60 to 120.

| Page | Cluster | Loads | Result |
|---|---|---|---|
| dns, 8,953 edges in | Kestrel-sized fleet at 500,000 flows/s, two minutes in | 10 | median 192 ms, worst 248 ms |
| edge-gw, 33,682 edges in or through | the same | 10 | median 218 ms, worst 450 ms |
| dns, 9,000 callers (`go test ./internal/serve/web -run xxx -bench CrowdedPage -benchtime 20x`) | idle | 20 | mean 483 ms, worst 826 ms |

The benchmark polls from outside the browser and ran at another moment, so it can't be compared with the first two rows. The page was not measured at 5M flows/s.

Four faults were planted together to check the browser tests: a pause that goes on refreshing, rows that swap at any difference, a link without its time, and no second request for unconfirmed rows. Each failed its own story, and the other eight passed.

A run on two cores failed the token story. A slow refusal of the wrong token can arrive after the right one is in, and it brought the form back. The test now forces that order; it failed the same way until the page learnt to ignore refusals of a token no longer in use.
