# Settings are replicated state, and flags only seed them

## Problem

In 0.2.0 the control leader logged its own flags whenever they differed from the log's. A leader that
was restarted without `--retention` put the default in force, and every shard deleted its 40-day-old
history. Nothing was logged. The history budget was worse: each node applied its own.

## Options

| Option | Judgement |
|---|---|
| Log only the flags that were given | Stops the forgotten flag, but not a mistyped one, or two nodes that take turns to lead with different ones |
| Refuse to start when a flag differs | Turns a stale service file into an outage at the next reboot |
| Flags seed a new cluster; a command changes a setting | Kept |

## Choices inside that

- **A change names the value that it replaces.** The node works out what would be deleted from the value that
  it sees, so the entry is refused if another change came first.
- **The cluster remembers what it has deleted.** Lowering retention and raising it again would otherwise
  make the deleted days look kept, and empty.
- **An upgraded cluster has no history budget until a flag or an operator gives one.** 0.2.0 stored none.
  Taking the default of 20 GB would repeat the fault for anybody who had set more, and forgot the flag
  during the upgrade. Retention still bounds its history.
- **`--disk-budget` stays each node's own.** It deletes only raw flows that no count needs.

## Wrong guess

That a shard's files say how much a lower budget would delete. Just after a restart or an import, final windows
are not in files yet, and the end-to-end test lowered the budget to 10 bytes without being asked for `--yes`.
