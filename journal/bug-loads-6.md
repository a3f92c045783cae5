# loads-6: a log with an exporter column is not known again when it has grown

**Found by** a tester, as loads-6. It is open, and the account is the tester's. A fix that it suggests has not been tried.

A broken promise that leaves rows out, or a wrong answer under a false `late_flows`. It breaks I10, and takes plain use.

A firewall log is imported, appended to, and imported again. One appended row is a second firewall's `deny` of a call that the first had allowed. After `--more`, the grown log is refused as overlapping itself, so 65 of 120 calls are in and the hold stays. Without `--more`, all 65 counted calls are listed as late too. An appended row with no source port, as a ping's, gives the same refusal in a log with whole seconds (loads-6b). Each showed in 3 of 3 runs, and passes without that one row.

The digest is of the records after folding. `foldReports` (`records/observers.go`) sets `Failed` on a flow that is already imported. `collector.take` puts rows with no port before all the rows that `addReports` adds at the end. Digest the rows as read and in their order, and send a later denial as a failed witness.

Script: `observer-log-grows.py denied`, and `no-port`.

**Test.** Its script in `test/known`, which is expected to fail.
