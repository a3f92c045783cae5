# relists-4: one `ask_vacant` banned a sender's `instance` for good

**Found by** a tester, as relists-4. It was in no release.

**Showed.** A sender with a fixed `instance` and no `run` was refused for a field that it no longer sent, even after its source was retired.

**Cause.** Nothing cleared the mark of an outdated sender.

**Fix.** Retiring or declaring the source clears it, and the refusal says so.

**Cost.** A sender that is still outdated is then heard until it next asks.

**Test.** `TestRetiringOrDeclaringASourceForgetsItsOutdatedSender` in `internal/leases/control`.
