# browser-fleet-age: the browser stories outlived their fleet's history

**Found by** a run of CI, as browser-fleet-age.

**Showed.** At 2949b375, under the race detector and at a load of up to 600, 15 stories failed. Twelve found rows missing, one a stale rate, and two met a deadline of 30 s.

**Cause.** Ten stories share a fleet, whose calls leave the live page after about four minutes. The package had taken 233 s in the same run's passing step, and now took 410.

**Fix.** A story gets a new fleet once the last is two minutes old. No assertion or wait changed. The two deadlines are put down to the load, which is not proved.

**Cost.** More clusters on a crowded machine.

**Test.** Those stories, which also pass with a new fleet for each.
