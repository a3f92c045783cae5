# files-2: a whole connection was charged to the tenant at its end

**Found by** a tester, as files-2.

**Showed.** A row with `start` and `time`, between which its address changed hands, went to the new tenant.

**Cause.** `start` was ignored beside `time`.

**Fix.** A flow or an acquire whose two times differ is refused, and the message says which to keep. Preferring `start` would be a guess: in some logs it is the start of a reporting interval.

**Cost.** Calico's flow logs, which have both, need one of them removed.

**Test.** `TestARowWithTwoTimesIsRefused` in `internal/tools/records`, which fails without the fix.
