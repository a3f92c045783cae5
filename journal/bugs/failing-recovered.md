# failing-recovered: a proxy's refusals were not listed once it had recovered

**Found by** the fault test, as `failing-listed`, in a run of `full-disk` and `full-disks`.

**Showed.** A proxy relayed nothing in one window, and went on in the next. An answer about its backend listed the refused calls for the first window alone, and not for both.

**Cause.** The failures are meant for the service that the proxy led to last before them. Shards send no earlier sighting of a pair that has an edge in the range, and that edge began after the failures. The tests' stand-in for a shard did send them.

**Fix.** In that case the time up to the failure is read by itself, as it is for a proxy with several backends. The stand-in now leaves out what a shard does.

**Cost.** One more reading in such answers.

**Test.** `TestAProxysRefusalsAreListedThoughItLeadsOnLaterInTheRange` in `internal/query`.
