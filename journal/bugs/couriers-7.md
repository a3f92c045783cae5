# couriers-7: an error of several lines in nginx's log gave `flows_lost`

**Found by** a tester, as couriers-7, before the change was released.

**Showed.** A FastCGI backend wrote stack traces. All 50 requests counted, and their windows had the notice for good.

**Cause.** The message's last line has the request and no date, so it passed for a request that lacks a field.

**Fix.** [That of couriers-4](couriers-4.md). In a file that still has both logs, a line with `, client: …, server: ` that is no request is a diagnostic.

**Test.** `TestNginxsErrorLogGivesNoRequestAndLosesNone`.
