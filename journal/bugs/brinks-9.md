# brinks-9: each light question laid out the victims of every outage in its range

**Found by** a tester, as brinks-9.

**Showed.** Half an hour after 300,000 paths had failed for 10 s, a question about one service took 0.6 s of CPU. Of 200 readers' questions, at most 5% were answered.

**Cause.** A question copied and sorted every record's victims, and only then looked at whether they were its own.

**Fix.** It [picks the records first](../what-a-question-costs.md#outages). All 5,752 of the script's questions were answered, and one took 0.03 s.

**Test.** `TestAQuestionLaysOutNoOutageOfOtherPlainServices` in `internal/query`. Without the fix a question took 38 MB beside a thousand outages, and 64 kB beside one.
