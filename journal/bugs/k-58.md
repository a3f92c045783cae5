# k-58, k-66: the fault test sent no claims, fronts or witnesses

**Found by** a reading. The last whole run was also from before all three.

**Fix.** They are added to the workload, whose other parts are as they were.

- Two sources send claims on 16 addresses. Each claim is first a draft, which may be endless, of the wrong service or false, and is then revised or retracted. They open a new epoch every 20 s, and are rivals in one window of four.
- A front has two routed ports and one with no route. One port rejects 2% of its calls, and another all of them in one window of four.
- Each batch has a witness or an undirected flow. Some are failed or translated, and some go to the gateway or the front.

The truth is in `claims.go`, `check_fronts.go` and `check_witnesses.go`, and was written from the manual.

**Failed attempts.** The truth was wrong twice, where the manual can be read both ways. It let a translated witness match no failed witness. And it let a claim that had been ended for good go on hiding an earlier one, which failed several of [the runs](../fault-runs-0.5.1.md).
Both now follow `recompute`, so on these two points the test is not independent of it.

**Cost.** With 19 more plants, `go test ./test/faults` ran into its 10 minutes once, at a load of 200. The checker now works out an address's owners once for each change, which took five checks of one record from 26 s of CPU to 15.

**Test.** 14 plants of `TestPromisesHoldThroughFaults`, from "a claim that is not retracted" on. They are lies in the record, and not faults in the product.

**Still not sent.** Claims that are too late, are left out of a listing or share an address with an event; changes of a front's routes; and the default `slack`.
