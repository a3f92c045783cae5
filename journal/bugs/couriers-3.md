# couriers-3: an error page or a stale reply hid that a backend was silent

**Found by** a tester, as couriers-3, before the change was released.

**Showed.** A dead backend's errors went to its address's next tenant, which paged.

**Cause.** The reader took the client's status for the backend's. And a line with nginx's own error page names no upstream, so it had no last answer.

**Fix.** `$upstream_status` says whether the backend answered. A line with no upstream goes by the last answer for any at that address and [port](ledges-2.md), which doubles the answers that are kept.

**What stays.** If such a line's address has changed hands, its error stays on the gateway, also if the new tenant was meant, has the same port and is dead from its first call. The line can't tell the two apart. The last answer's upstream was not filled in, since an import knows a request by its upstream.

**Test.** `TestOnlyABackendsOwnReplyIsItsAnswerAndTheLatestStands`.
