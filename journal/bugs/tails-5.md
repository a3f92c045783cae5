# tails-5: an error page that redirected or answered 200 turned the page off

**Found by** a tester, as tails-5.

**Showed.** nginx logged `302` for a backend's `502`, which counted as a good request and spared the failing relays.

**Cause.** The backend's status was read only if the client's was 400 or more.

**Fix.** If the backend's last attempt has 500 or more, that is the request's status.

**Cost.** A dead backend pages though nginx serves its clients from a stale cache.

**Test.** Lines in `internal/tools/accesslog/accesslog_test.go`.
