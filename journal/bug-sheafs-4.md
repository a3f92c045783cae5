# sheafs-4: masqueraded datagrams that a router drops on their way out look good

**Found by** a tester of [the fix for dropped datagrams](bug-masqueraded-drops.md), which misses this. It is open.

**Showed.** A router with a probe dropped 30 datagrams to an outside address. They were good flows, with no possible caller and no warning.

**Cause.** The router states their name, but `askIfDropped` asks only about callees that have a probe.

**Left to try.** Ask about every callee. Then any machine that masquerades UDP to the internet trails by up to 5 s more, and outside sockets take up the room for names.

**Test.** Its script in `test/known`, which is expected to fail.
