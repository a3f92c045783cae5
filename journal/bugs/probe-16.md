# probe-16: a container's address that led to another container hid that

**Found by** a tester, as probe-16.

**Showed.** 20 calls were final on `search-old`, whose address its machine forwarded to `search-new`.

**Cause.** The notice for an address that is not the machine's own left out its containers' ranges.

**Fix.** It no longer does, and the machine states those forwards, so later calls can be followed. The first ones end at the address dialled, with the notice: they look like any call between pods, and those must not wait for another probe.

**Cost.** Such a machine says `probe_blind` for as long as it forwards those calls.

**Test.** `TestWhoReportsACall` in `agent/internal/probe`.
