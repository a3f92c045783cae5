# latches-5: a refusal asked for an export that was refused too

**Found by** a tester, as latches-5.

**Showed.** In a log of two observers, an export lacked some held calls. The refusal asked for one with all rows from some time on, and that was refused for its "rows within a minute of other observers' rows".

**Cause.** The advice of [sniffs-2](sniffs-2.md) named the first held call's time. But an export must also repeat the sent rows of the minute before, which may be another observer's rows of those calls.

**Fix.** With several observers it names the first row of the earliest import that reaches into that minute.
The minute's own start would not do: only an export's first row shows how far back it reaches, and a sparse log has none there.

**Cost.** The advice may ask for more rows than are needed. What is taken and refused is as before.

**Test.** `TestTheExportThatARefusalAsksForIsTaken` in `internal/tools/importer`.
