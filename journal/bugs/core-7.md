# core-7: refusals for body memory counted as no outage

**Found by** a tester, as core-7.

**Showed.** Slow uploads filled every node's memory for bodies. A refused batch ended up late, and a refused lease too late, with no warning.

**Cause.** Those refusals came before any log saw the request.

**Fix.** A node reports them to control, once a second. Closing, or all inferred lease progress, then pauses for as long again as they lasted, and answers warn of refused flows.

**Cost.** A new kind of control entry. Any sender that keeps a node's room full holds finality meanwhile.

**Test.** `TestRefusalsForBodyMemoryAreAnOutage` in `internal/leases/control`, and `TestControlHearsOfABodyThatFoundNoRoom` in `internal/serve/httpapi`.

**Since 0.5.1.** A tester showed that cost on 0.5.0: one sender's eight stalling uploads refused each other, and stopped all finality. A body that finds no room is now dropped for up to a second first. If it stalls, it would not have been stored anyway, and is no outage. Such a refusal takes up to 2 s longer. A share for each sender was rejected, since senders behind one proxy have one address. The test is `TestABodyThatFindsNoRoomAndThenStallsIsNoCrowding`.

Four stalled uploads could still take all the room, so that a probe's usual batches were refused, and windows waited for them. Bodies over 4 MiB now leave a seventeenth of a room, which is that much larger: 12 MiB more on a node. The test is `TestLargeBodiesThatStallKeepNoUsualOneOut`.

Dozens could still keep any body out. So one that finds no room now takes that of a body which has stood still for half a second, beyond twice its longest pause so far. The oldest bodies are [spared](hulls-1.md).
The loser is told only once it goes on or its time is up, so stallers retry no sooner than before. If it does go on, its refusal counts as an outage.
That costs one more copy of each body over 32 KiB. The tests are `TestUploadsThatStallKeepNoMovingOneOut` and `TestUploadsThatComeInBurstsKeepTheirRoom`, and `test/known/zones/stalled-uploads.py` now passes.

**A limit.** Uploads that keep moving keep their room, and so do stalled ones of under 32 KiB, of which about 4,800 fill it. Others are then refused, and windows wait for them.
