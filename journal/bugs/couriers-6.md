# couriers-6: some replies that nginx logged as broken off counted as good

**Found by** a tester, as couriers-6, before the change was released.

**Showed.** With URLs of 2,000 bytes none of 100 was an error. With no buffering, a reset and a slow client, 21 and 55 were.

**Cause.** nginx cuts an error off at 2,048 bytes, before its backend. And it has such a reset as `recv() failed … while sending to client`.

**Fix.** An error that was cut off goes by its connection. A failed read at the level `error` is a break that [only warns](ledges-5.md), since a client's own is at `info`.

The default format of ingress-nginx has no connection, so there it goes by its client and the first kilobyte of its request line. The client alone would fail other backends' requests.

**What stays.** The error log is read [only in a container](couriers-4.md).

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus`.
