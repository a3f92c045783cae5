# panes-9: an unknown outage was said to be withdrawn

**Found by** a tester, as panes-9.

**Showed.** So said the page for an id that was cut short, or was another cluster's.

**Cause.** Any id of a judged time with no record was `withdrawn`.

**Fix.** One region says so only of a service that it knows. Nothing records a withdrawn outage, so the page and the command name both possibilities.

**Test.** `TestAnIDThatIsCutShortIsNotSaidToBeWithdrawn` in `internal/query`.
