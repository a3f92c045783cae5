# k-24: two lease senders under one name vouched for each other

**Found by** a reading of the manual, as k-24, and then shown by a tester.

**Showed.** Two senders with runs of their own and no `instance` shared a name. One's progress settled the other's time, and a previous tenant became final.

**Cause.** A source's progress is that of its furthest run.

**Fix.** For a minute after an earlier run is heard beside a later one, each run holds settling at its own progress, until it says `last` or has been quiet for a minute.

**Rejected.** Refusing one as a rival. A killed run's delayed request would then be refused with its events, and warn of a second sender.

**Cost.** Such a delayed request holds settling for up to a minute. Senders that name neither `run` nor `instance` are the same requests as one sender, and one that is quiet for over a minute is the same as one that has died.

**Test.** `TestNeitherOfTwoRunsAtWorkSettlesTheOthersTime` in `internal/leases/control`.
