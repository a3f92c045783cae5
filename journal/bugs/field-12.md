# field-12: a lease whose end had an unlisted name never ended

**Found by** a tester, as field-12.

**Showed.** With a column named `expire`, a flow of an hour later was the previous tenant's. A reading had found the same for a destination after NAT.

**Cause.** A column with an unknown name was ignored, whatever it meant.

**Fix.** More names of an end are read. An unknown name whose words suggest an end, or a callee after NAT, is never read, but refuses a row in which its value would matter. Refusing every unknown time or address was rejected, since `updated_at` and `next_hop` are everywhere.

**Cost.** Some files need a column renamed or removed. A name with none of those words is still ignored, with a note.

**Test.** `TestAColumnThatMayEndALeaseIsReadOrRefused` and `TestAColumnThatMayBeTheCalleeAfterANATIsRefusedIfItDiffers` in `internal/tools/records`.
