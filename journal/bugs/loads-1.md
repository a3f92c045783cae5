# loads-1: overlapping runs with `--distinct` counted a grown log's rows several times

**Found by** a tester, as loads-1.

**Showed.** Three runs of a job piled up in an outage, and 630 rows were final as 1,170 to 1,350 flows.

**Cause.** Each run planned without the others' imports, and `--distinct` waived the conflict that makes a run plan again. A run with a shorter copy then took its last rows for new ones.

**Fix.** A request names the last import of its feed that it has seen, and conflicts with any later one that it overlaps. A piece that starts where a longer import of the same path does is refused.

**Cost.** A field in import requests and their log entries. A run that was overtaken exits with an error, and the next one passes.

**Test.** `TestRunsOfOneJobThatOvertakeEachOtherCountEachRowOnce` in `internal/tools/importer`.
