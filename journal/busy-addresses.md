# Checkpoints for busy addresses

## The problem

Release 0.2.0 resolved an address's whole timeline for each read. With 1,000 addresses that changed
hands several times a second, answers were over 2 minutes stale. A replay or a lease outage makes
every address's timeline long in the same way.

## The design

An address with 16 events gets an index by time. Every few events it has a *checkpoint*, which lists
the acquires that still hold there. A read starts at the last checkpoint before its stretch. The index
is derived, so no snapshot or entry has it, and quiet addresses pay nothing.

A checkpoint can stand only where no later event has an earlier time of its own, since that one
could end or release what came before.

| A late event | 90 s late, at 5 leases a second |
|---|---|
| Drops and rebuilds every checkpoint after it (7ab4481) | 50 µs |
| Repairs them, and stops at the first that comes out as it was (7a4c4b7) | 10 µs |

Repairing also keeps the later checkpoints valid for earlier positions, which corrections read.

## Checks

`go test ./internal/leases/lease -run xxx -bench 'Busy|Backlog' -benchtime 1x` times an event after 500 and
after 5,000 leases of its address, and with a short and a long backlog. On a shared machine, in one run, an event took
1.7 µs with 350,000 in memory and 1.5 µs with 4.2 million.
