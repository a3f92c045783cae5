# rota-9: an outage that went on after a rollback hid its caller's next one

**Found by** a tester, as rota-9.

**Showed.** catalog answered only 500s, and was put down to calls that had not failed for over a minute.

**Cause.** [rota-1](rota-1.md), and a victim explained its own outage however long ago its calls had failed.

**Fix.** [A cause needs calls that link it](../lost-pages.md#4-a-cause-needs-calls-that-link-it).

**Test.** `TestFailuresThatStoppedBeforeAnOutageTakeNoPageFromIt` in `internal/outage`.
