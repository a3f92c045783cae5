# relists-6: after a retirement, `List` did not bring back the leases that began after the source's progress

**Found by** a tester, as relists-6.

**Showed.** Progress was 200, and `cart` had an `until_released` acquire at 250. After a retirement and a `List`, its flows were final as unattributed, with no warning.

**Cause.** A retirement takes back later events too, and the client gave new times only to those up to `retired_at`. The rest went as repeats. So did routes and statements on readiness.

**Fix.** Answers have `retired_through` and `retirements`. The client dates the events up to the first later by the second, in nanoseconds.

**Rejected.** Moving every later event by 1 ns: each listing for ever after would be too late, and a second retirement would take back the moved copy. Lifting the withdrawal in the cluster: it is archived within minutes, and applying an entry reads no file.

**Wrong guess.** Two retirements at one progress were 1 ns apart, so a lease from that very instant got the same time twice. The test found it.

**Cost.** Two fields in an answer, and a pass over the table at a retirement. A retirement by release 0.5.0 has neither field.

**Test.** `TestAListBringsBackWhatBeganAfterTheProgressAtARetirement` in `internal/leases/control`.
