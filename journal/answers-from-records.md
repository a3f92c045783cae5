# Answers are drawn from recorded outages

**Problem.** Each question searched its own range for verdicts, in 26 files that read the shards 19 to 74 times. Times and
victims moved with the range, and a region's share could not carry the evidence. [Outages](outages.md) are now judged once.

**Choices.**

| Question | Choice | Why not otherwise |
|---|---|---|
| When is the judge's view taken? | Before the shards are read. The plan's final watermark is lowered to the view's | Taken afterwards, a judge that is one window behind could only make the answer partial |
| Which records are one outage? | Those of one service that overlap, begin within 15 minutes, and count different calls. The closest starts are joined first | By overlap alone, a bot that has failed for a week takes in every later outage, and gives it its start |
| How is a row the same in any range? | A second round asks for all records of the services whose outages began before the range's margin | A record's partner may have ended before the range |
| What is an id? | The start, a letter for the kind, and the service | A stored id needs a table of withdrawn ones, in every region |
| Where are rows laid out in a fleet? | After the merge, from the regions' records | Rows made in each region needed three more reads to find who is behind another region's relay |
| Which failures outside outages are listed? | 5% of a pair's flows. If the answer's other calls have a background, also three standard deviations above it | With 5% alone, a 2% background lists about one pair in seven |
| Does a victim's row have the range's recent counts? | Yes, and its record's only where no edge has its failures | The record's stretch is not 30 s, and is empty once it has ended |

**What failed.** Hiding a pair's inconclusive row whenever any record had it as a victim gave a false all-clear: the record
could be a gateway's, which the question did not pick. Only rows that are shown hide one now. Adding the flows that got through
to a front's rejections hid an outage where two ports lead to one backend, so such rows are uncertain and undiluted.

**What went.** The guesses that a service is cut off, that a proxy's refusals were for any of its recent callees, and that
a log spares failing relays. Following fronts by their routes stays, since possible callers need it.

**Callers behind another region's middlebox.** No judge counts both their calls and its relays, so they were no victims, and their own outages
paged as roots. Their region could record every call into a remote middlebox in case it broke, or be asked when it has. It is asked, in the
second round, over the relay's own time, so no range changes a victim. A record that only the wider selection has, or that changed between the
rounds, costs a third. A relay that stops needs its calls in the judge, so those that the middlebox's own region witnesses count as entries.
Testing that showed a needless page: a route was taken to lead to its own region's backend, so a failover looked like a stop. Entries now go to the
namesakes that the middlebox has tried in the window, and to all if it has tried none.
