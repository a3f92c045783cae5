# couriers-14: with nginx's JSON behind a balancer, no broken reply was an error

**Found by** a tester, as couriers-14, before the change was released.

**Showed.** None of 50 was, with no notice.

**Cause.** The error has the forwarded client and the request has the peer, and the member `connection` was not read.

**Fix.** It is read, and without it the error's client is compared with `remote_addr`. A break that no request takes still gives no notice, since a client [could forge one](couriers-4.md).

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus`.
