# klaxons-19: a dead gateway did not page after a backend's outage

**Found by** a tester, as klaxons-19.

**Showed.** A backend with 1% of the calls was down. Ten minutes later the gateway refused every call, and was put down to that backend.

**Cause.** The gateway's relay was a victim like any other.

**Fix.** [A cause needs calls that link it](../lost-pages.md#4-a-cause-needs-calls-that-link-it).

**Test.** `TestADeadBackendExplainsOnlyAProxysRefusalsOfItsOwnCalls` in `internal/outage`.
