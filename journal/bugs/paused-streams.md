# A paused probe lost all but the first sweep of each UDP stream

**Found by** a reading of the probe, for [untracked-udp](untracked-udp.md), and then shown on the real programs.

**Showed.** One socket sent five datagrams a second, and its probe was paused for 28 s. Five windows had 2, 1, 0, 0 and 2 flows, with no notice. They now have 2 each.

**Cause.** A sample was ignored while the one before it still waited for an ICMP error. Waits ended only between two readings, and one reading takes in a whole pause.

**Fix.** A sample first concludes the datagrams whose wait had ended by its own time.

**Cost.** A probe that is behind looks through its waiting datagrams up to once for each second of packets.

**Test.** `TestStreamsGiveTheSameCallsHoweverLateTheyAreRead` plays 300 generated histories in time and late.
