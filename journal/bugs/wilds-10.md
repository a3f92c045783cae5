# wilds-10: gRPC calls that Envoy ended at `max_stream_duration` were good requests

**Found by** a tester, as wilds-10.

**Showed.** A hung backend had no errors.

**Cause.** Envoy answers those with 200, and sets no flag.

**Fix.** `max_duration_timeout` in the details is an error if no byte was sent. Long streams that have had replies end so by design.

**Cost.** A stream that is silent for its whole duration is an error. The format that the agent prints has no details, and shows these by their gRPC status.

**Test.** Lines in `internal/tools/accesslog/accesslog_test.go`.
