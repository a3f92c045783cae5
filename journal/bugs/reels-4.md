# reels-4: a capture was not known again in other company

**Found by** a tester of [the fix of nets-3](nets-3.md), as reels-4. That fix caused it.

**Showed.** Captures that were each given with the one before got `flows_lost` on right counts. Given one by one and then together, their flows were listed as late too.

**Cause.** The capture before shows some events to be strays, so a capture's flows, and with them its digest, depended on its company.

**Fix.** A capture is known by the flows that it gives alone, and its strays are left out only as it is sent. The origin records them, so that an import's batches never change.

**A first attempt** sent whatever the present company gave, and took a conflict for a repeat. That used one name for two batches.

**Cost.** A capture with such strays is worked out twice. If its import is interrupted, it needs the same earlier captures to finish. If company adds a flow or changes one, as when a stray had hidden a socket event, the digest still depends on it.

**Test.** `TestACaptureWithStraysIsKnownInAnyCompany` and `TestACaptureWithStraysIsFinishedAsItWasBegun` in `internal/tools/importer`, which fail without the fix.
