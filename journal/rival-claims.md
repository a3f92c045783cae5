# A record for each source's copy of an acquire

## The problem

When two clusters' ranges overlapped, each acquire ended the other cluster's lease, and flows went
silently to the wrong service. With `until_released`, another source's acquire must not end a lease.
So an acquire needs the set of sources that sent it, whatever the order of arrival. And a settled
window must not change when a further copy comes, or when a source is retired.

## Options

| Option | Verdict |
|---|---|
| One record, with a set of sources that grows | The table is append-only, and is read as of earlier positions. A late copy would change settled windows. |
| A record for each copy, each counting from its own time | Chosen. Retiring a source is one more record, which takes back only its own promise. |

Only the second was built, in 7ab4481.

## What it took

- An agent that is upgraded or renamed lists all its running leases again, as new copies of old
  acquires. Calling each too late would put a notice on all history. So a copy that could have changed
  no owner is *harmless*, and gets the first copy's verdict. In doubt it is too late.
- Applying an entry still reads no file. A cut marks what stays in memory with what the archive would
  do to it, so only a marked acquire needs the archive read for a new copy.
- Conflicts are derived, and searched for only where several sources and a promise meet (96f9fd6). A
  fleet with one source pays nothing.

The seeded tests compare owners, verdicts and conflicts with a plain list, through cuts and retirements.
