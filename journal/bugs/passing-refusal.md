# A passing refusal dropped the addresses of CiliumNodes

**Found by** a tester's reading.

**Showed.** One 403, as from an API server that is starting, took the nodes' Cilium addresses away for 30 s while progress went on.

**Cause.** Any refusal of that optional resource was taken to mean that it is empty.

**Fix.** Within 30 s of its last answer, a refusal is a failure like any other, and no progress is stated.

**Cost.** Removing Cilium, or the right to read its nodes, holds progress up for 30 s.

**Test.** `TestPassingRefusalOfAnOptionalResourceDropsNothing` in `agent/internal/kube`.
