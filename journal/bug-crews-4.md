# crews-4: a restored cluster ignores zones at first, and says healthy

**Found by** a tester, as crews-4. It is open, and the account is the tester's. A fix that it suggests has not been tried.

Kind: hang, and lost data if the zone does not come back.

It breaks R12, and "A group's copies go to as many different zones as there are". It takes a plain restore onto several nodes a zone, and the loss of one before the copies have moved. That is a second or two for an empty backup; for a real one it is as long as the shards take to copy.

Restore onto six founders in the zones a, a, b, b, c, c. At first all twelve flow logs and shards have two copies in one zone, while status says healthy with no trouble. Kill zone a at the first healthy status. One to four groups had no leader for 40 s, and ingest refused. It showed in 3 of 3 runs with 20 ms links. A new cluster on the same nodes passes.

`Member.found` in `internal/cluster/membership/found.go` drops the founders' zones, since `restore` filled the disks without them. `View.Problems` and `Troubles` never look at zones. I would let `--founders` name each zone, and have status name any group that a zone's loss would stop. That would also cover the time after a zone returns from a rebuild.

Script: `restore-ignores-zones.py`.

**Test.** Its script in `test/known`, which is expected to fail.
