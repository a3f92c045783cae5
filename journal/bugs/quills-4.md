# quills-4: the new rules for HAProxy hid a dead or hung backend's errors

**Found by** a tester, as quills-4, before the change was released.

**Showed.** Four cases that 0.6.0 counted for the backend had no errors, or were the gateway's.

| Case | Cause | Fix |
|---|---|---|
| `use_backend` only while that has a server | Its line is that of [a host that is not served](wilds-6.md) | It is an error while HAProxy's messages say that some backend has no server |
| A client waits for `100 Continue`, and gives up | Its line is that of [an upload that is broken off](wilds-7.md) | It is an error unless the backend has answered a request of the second before, or a later one. A first try allowed 10 s, and lost 20 of 30 errors. So it is for Envoy and Traefik |
| The backend refuses an upload with 503, and the client stops | Any `CD` was the client's doing | A status that was logged stands |
| A backend's rule returns a page when it has no server | `LR` was the proxy's own | It is that backend's, as in 0.6.0 |

**What stays.** The first needs HAProxy's messages in the followed file. In the second, up to the first 2 s of a hang have no errors, nor has a backend that hangs only on uploads.

**Test.** `TestHAProxyGoesByTheTerminationState`.
