# quills-6: `X-Accel-Redirect` to an empty file was an error of the backend

**Found by** a tester, as quills-6, before the change was released.

**Showed.** Every such 200 counted as a reply that broke off.

**Cause.** Its lengths are those of a backend that dies after its header.

**Fix.** A reply with no bytes broke off only if its line still has `$proxy_host`, which a redirect clears.

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus`.
