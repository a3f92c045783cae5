# A warning says what to do

## The problem

Most warnings said what was wrong and stopped there. Two of them, `address_churn` and `leases_pending`, came on a healthy fleet's pages, and taught people to skip the rest.

## Where the advice goes

| Option | Why not, or why |
|---|---|
| Reword each message | There are about 80, and regions merge theirs by comparing the text, also between releases |
| A table in the command line, and one in the map | Two copies, and a program that asks the API gets neither |
| A new field | Each existing reader shows only `message` |
| **One table by code, added to the message as the answer is encoded** | Every reader gets it. A test fails for a code with no entry |

The cost is that one text must suit every message with its code, so it often names a command that shows the cause. A window's own notices stay bare, since a long range repeats them.

## On the map

Shown in full, three warnings pushed the first row off a phone's screen, and `longNamesFit` failed. The map now folds the advice behind "What to do". These are the pixels left below the first row, on the changes tab at 360 by 750, under three warnings:

| Page | Pixels |
|---|---|
| With no advice | 36 |
| Folded, and with each source's lag in seconds | 0 |
| The same in smaller type, as it is now | 35 |

"09:12:00 or earlier" in place of "≤ 09:12:00" made a cell three lines high, so tables keep the sign and the legend explains it.

## A healthy fleet

The API still gives both routine warnings, and exit statuses are as they were: they are true, and an empty list needs them. The map never has them at the top of a page. Under them alone, an empty list of callees, changes or outages says "so far", in plain type. An empty list of callers is still "Not an all-clear", since a service may be deleted on its word.

The command line leaves `address_churn` out of `status`, and out of a list of callers or callees with nothing unconfirmed. Its other pages still print both.
