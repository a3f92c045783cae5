# quills-5: an error page with the status 500 gave a dead backend's errors to nginx

**Found by** a tester, as quills-5, before the change was released.

**Showed.** With `error_page 502 =500`, the gateway was the root.

**Cause.** [Any 500 with no server](tails-25.md) was nginx's own.

**Fix.** It is not if the upstream's own status is an error.

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus`.
