# deeds-6: the standby never took over from a copy that could not write

**Found by** a tester, as deeds-6.

**Showed.** The first copy's volume was full, so it sent nothing. After 240 s the turn was still its own.

**Cause.** The turn was renewed whatever the work did.

**Fix.** By the rule of [deeds-5](deeds-5.md), a copy whose last save has failed renews no turn.

**Left.** A copy whose write hangs, or that alone can't reach the map, keeps its turn. Nothing tells the latter from an outage of the map, in which a takeover would only lose what the first copy knows.

**Test.** `TestACopyThatCannotWorkLetsItsTurnLapse` in `agent/internal/standby`, and `TestACopyThatCannotSaveIsUnfitForItsTurn` in `agent/internal/ledger`.
