# hosts-18: datagrams that died in a routing loop were good calls

**Found by** a tester, as hosts-18.

**Showed.** "Time exceeded" came back for each of 10 datagrams, and none was failed.

**Cause.** The rules copied only "destination unreachable".

**Fix.** They copy "time exceeded" and "parameter problem" too, in both IP versions.

**Cost.** Two more rules. A traceroute's datagrams are failed calls.

**Test.** `TestDatagramThatDiesInARoutingLoopFails`.
