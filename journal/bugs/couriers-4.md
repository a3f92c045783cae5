# couriers-4: a client of nginx could make up requests

**Found by** a tester, as couriers-4, before the change was released.

**Showed.** With the printed configuration, a Referer or a path with the text of a log line gave a final edge with 200 errors, and a sound service paged.

**Cause.** That configuration sent the error log to the followed file, to show replies that broke off. nginx escapes nothing there, and has a missing file's path decoded. With `%0a` a client gets whole lines, which no parser can tell from nginx's own.
A container's log has had both since before 0.6.0, with the same hole.

**Fix.** Requests come only from where a client's text is escaped. The printed configuration is 0.6.0's again, and a container's standard error gives no request. In a file that has both with no stream's name, a dated message gives none, which cures only the Referer, so the manual says not to make one.

| Rejected | Why |
|---|---|
| A mark that only the access log can have | It takes a secret in the configuration, or lines over the error log's 2,048 bytes |
| The error log as a second file | It takes a new flag, and an order between two files. Its lines could still be forged |
| Standard error gives requests until standard output has had one | The first message of a log could still be forged |

**Cost.** Outside a container, logs-broken-reply is open as in 0.6.0. A container that sends its access log to standard error must send it to standard output, and the reader [stops or reports the loss](ledges-4.md) until it does.

**What stays.** If a container's nginx serves files, a client can still forge the message of a reply that broke off. That fails a real request to the backend that it names, and makes no request or edge. A client can as well fail its own by leaving early.

**Tests.** `TestAClientCannotWriteInTheLogOfThePrintedConfiguration` has the real nginx, and `TestNginxsErrorLogGivesNoRequestAndLosesNone` the streams.
