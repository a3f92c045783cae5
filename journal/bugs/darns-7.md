# darns-7: a Service's healthy call was folded into another connection of its port

**Found by** a tester of [the fix of crates-7](crates-7.md), as darns-7. That fix caused it.

**Showed.** A pod had two connections from one port: to a Service whose backend was not captured, and one whose packets were dropped. The first vanished.

**Cause.** Sharing a window was enough to pass a direction on.

**Fix.** Both must begin some window at one moment, as two views of one packet do.

**Cost.** Views that are sampled apart in every window pass no direction on.

**Test.** `TestAServicesCallGivesNoDirectionToAnotherConnectionOfItsPort` in `internal/tools/records`, which fails without the fix.
