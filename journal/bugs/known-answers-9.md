# known-answers-9: an edge that has just come to end at a proxy is unconfirmed

**Found by** a reading, and shown by a tester as known-answers-9.

**Showed.** A proxy stopped relaying. On its own page, its old caller's edge to it was unconfirmed until the window settled.

**Why it stays.** Two histories have the same inputs while that window is open. In one the proxy has stopped, and the edge is real. In the other it relays from a new address whose lease has not come, and that lease will move the edge to the backend. `confirmed` vouches for a path, so the answer gives neither.

**Test.** Its script in `test/known`, which is expected to fail. No fix was tried.
