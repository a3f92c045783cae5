# screens-3: a long range hid an outage, and strays blurred its times

**Found by** a tester, as screens-3, screens-1 and screens-2.

**Showed.** A total outage of 60 s had no row in a range of 30 minutes. One stray after an outage replaced its start and its victims (screens-1). With a background of failures its end followed the clock (screens-2).

**Cause.** A row needed 5% of the whole range, and was dated from its last failure.

**Fix.** For a pair with five failures that is well now, the series is searched for its latest stretch that failed beyond chance. That lists it (`brief`), and gives its `since`, `ended` and `behind`. A front has no strays, so there the first and last rejections do.

**Cost.** One more series is read by a question that names an end, if any pair has five failures. To spare that in the list of all edges, strays can still hide a brief outage there. A row has only its latest outage.

**Test.** `TestAnOutageThatIsOverKeepsItsTimesAndVictimsInAnyRangeWhateverStraysFollow` in `internal/query`, and `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`. `TestASteadyBackgroundHasNoBriefOutages` guards the other side.
