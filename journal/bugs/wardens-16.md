# wardens-16: a public function had another signature

**Found by** a tester, as wardens-16, before the change was released.

**Showed.** `wire.PackSightings` returned two values, so a program that was written for 0.6.0 did not compile.

**Fix.** The second value has a function of its own, `PackOnward`.

**Test.** `wire/released_test.go` does not compile otherwise.
