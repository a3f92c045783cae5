# twins-10: the next tenant was still a caller if the address was vacant in between

**Found by** a tester of the fix of [field-1](field-1.md), as twins-10. Release 0.5.0 has it too.

**Showed.** A peer's packets went to no pod in one window, and to the next tenant in a later one.

**Cause.** A window that named no pod wiped the memory of the last.

**Fix.** It keeps it.

**Cost.** None.

**Test.** `TestAConnectionThatAnEndHasLostMakesNoFlow` in `internal/tools/records`.
