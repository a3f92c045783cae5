# Three ways in which the Go client chose the worse node or answer

**Found by** runs and readings in the work that was set aside, whose fixes these are.

| Showed | Cause | Fix | Test in `client` |
|---|---|---|---|
| A stale answer was replaced by an empty one | The second opinion was taken even from a node that was starting | The fuller answer is taken, and an empty one is no opinion | `TestOfStaleAnswersTheOneWithMostDataIsTaken` |
| A reader went back to a paused node every 3 s, and each question there waited a second | Only batches shunned a node for a minute | Questions put it late too | `TestQuestionsStayAwayFromANodeThatGaveNoAnswer` |
| A backup to a slow destination broke off | The minute that a node may stall included the time between reads | It runs only during a read | `TestTheTimeThatSavingABackupTakesIsNoStallOfItsNode` |

**Cost.** While nodes start, a question may go to a third.
