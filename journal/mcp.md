# Questions over the Model Context Protocol

This feature is [set aside](set-aside.md).

This entry was written afterwards, from the code and from 97f8e1af. That commit records no trial of another design, and no measurement with a real assistant.

## The problem

An assistant that helps in an incident needs the map's answers. It must not take an empty list under a warning for an all-clear, or a ghost for a caller, and it can read only so much.

## The design

| Choice | What it gives | What it costs |
|---|---|---|
| A subcommand of `leasemap-agent`, on the official Go SDK | `leasemap` and the Go client link no MCP code | Whoever only asks needs the larger program |
| Standard input and output, as a client of the HTTP API | No new port or sign-in. The token decides what it may do | Each person runs their own |
| An answer is the page that the command of the same name prints | Warnings, states and escaping are written once. `internal/tools/ask` was split from the commands for this | No structured result, so a program should use the API |
| A first line, `INCOMPLETE`, by the rule that gives the commands exit status 3 | A model has no exit status to look at | |
| Six tools, all of which only read: `failing`, `outages`, `callers`, `blast`, `changes` and `whois` | An assistant can change nothing, even with the admin token | No `explain`, `path` or `status`, though a warning's advice may name them |
| 10 rows a table, and 200 at most | A page of 30 callers stays under 4,000 bytes, and says how many rows it leaves out | `callers` still fetches every row, since the busiest could all belong to one table |
| 20 s for a call, and 1 MiB for a message | An unreachable cluster is an error, where the client would go on trying | A longer message ends the connection |

Names come from the fleet. Their control characters are escaped, and the server's instructions call them data. Nothing makes a model obey that.

## The test

`TestAssistantFindsAnOutageAndIsToldWhatIsInDoubt` drives the real program with the SDK's client, against three nodes. It calls each tool, and checks the first line of an unwatched range, the size of an answer, escaping and five bad arguments.
