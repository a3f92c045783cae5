# moors-8: a renamed agent told an empty map nothing of its time under the former name

**Found by** a tester, as moors-8.

**Showed.** A range got its tenants' spooled calls. It was in no release.

**Cause.** The handover cleared the record of what the book had dropped.

**Fix.** It keeps that, and only says that no map has taken progress under the new name.

**Cost.** That time has no owner at the empty map.

**Test.** `TestTimeUnderAFormerNameIsForgottenOnlyAtALaterMap` in `agent/internal/ledger`.
