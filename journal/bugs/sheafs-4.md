# sheafs-4: masqueraded datagrams that a router dropped looked good

**Found by** a tester of [the fix for dropped datagrams](masqueraded-drops.md), as sheafs-4.

**Showed.** A router with a probe dropped 30 datagrams to an outside address. They were good flows, with no possible caller and no warning. So were those that a machine dropped while its probe was paused.

**Cause.** The caller's probe asked only about callees that have a probe, and only for 5 s.

**Fix.** It asks about every callee. A probe that states a name late knows that it does. It then states a second form of the name, about which the caller's probe asks for 6 minutes, and keeps the window open for 15 s more.
The witness that follows is the one record that a probe dates before its own progress.

That can still fail, as when the caller's probe has restarted. So a machine that masquerades datagrams says so, and a probe that stops some of that machine's gives a notice if it is late, has no room, or is in a fleet of over 2,500.

**Rejected,** by reading. Having the caller's probe wait for the other's progress: it can't know which routers are on the way, and two that call each other would wait for ever.

**Cost.** A machine that masquerades UDP to the internet trails by up to 5 s more. A query has up to 64 KB more of old names. The notice is needless if the datagrams were the masquerading machine's own.

**A second fix.** A probe that stopped a moment after a window's last datagram left that good, with no notice. It now waits until it has asked, or else gives a notice. In one run its stop took 3.2 s, from 1.4 s.
`TestProbeThatStopsChecksItsLastMasqueradedDatagramsOrSaysSo` shows both.

**What stays,** with no attempt. Beyond some 1,000 sockets it only gives a notice, if any machine has stopped its datagrams in the last 6 minutes. In a large fleet there is only the notice, and that needs the caller's machine to have said that it masquerades.

**Test.** `TestStoppedDatagramNeverLooksGoodInSilence`, `TestStoppedDatagramThatFindsNoRoomIsNoticed`, and the scenes `dropped-on-the-way-out` and `dropped-while-paused` of `test/known/lanes/unseen.py`.
