# buoys-9: dropped, masqueraded datagrams look good if their probe is cut off for 2 minutes

**Found by** a tester, as buoys-9.

**Showed.** Ten dropped datagrams were good flows, with no possible caller and no notice.

**Cause.** A machine with over 256 names of dropped datagrams kept each for only about 70 s, and a name that had gone read as no drop.

**Fix.** Room is taken from the sender with the most names. A machine that forgets a name, or has no room for one, states that its sender lacks some. That sender's probe gives a notice if it asks over a minute late, or had yet to say that it masquerades.

**Cost.** Up to 129 more names in a description. The notice is needless if the missing names were of other sockets or windows.

**Test.** `TestWordOfAStoppedDatagramGetsBackToItsSender` plays 150 generated histories, and fails without this part of the fix.
