# oncall-3: between two gateways, ports hid and shared each other's outages

**Found by** a tester, as oncall-3 and oncall-6.

**Showed.** A busy port hid a total outage at a quiet one. With less traffic it paged for its own healthy backend instead (oncall-6).

**Cause.** A relay into a gateway was judged by its pair of services.

**Fix.** Such a relay with four failures or more is read by target. If some routes fail beyond chance and the others are well, the row has only those, and only their callers are behind it.

**Not chosen.** A row for each target, as at a proxy. A gateway that is down altogether would have thousands of rows, each too small to judge.

**Cost.** One more reading.

**Test.** `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
