# The console reported or applied what its page did not show

Found by an independent tester, a model, at d1846202 (console/05; K30). Promise: CONSOLE-4.

Status: fixed

| | How it showed | Cause | Fix |
|---|---|---|---|
| a | Reset runs counted as refused after a lost answer | The repetition's refusal was final | The doubt is kept for each run, and a batch has [one request token](delayed-bulk-release.md) |
| b | Releases without a hold counted as changes | The engine did not report `unchanged` | That of trial/05. The dry run of `resume` still only counts the listed runs |
| c | Count and the bulk actions used the filter of the last search, under an edited form | | An edit disables them until the next search |
| d | Healthy nodes were "not reporting" after an election | A new controller gives the largest age to a node that has not reported yet | The page measures that silence itself |
| e | No hint that a terminated run cannot be reset | | Both pages say so |
| f | A re-send to `target ` started another run | An ID may have spaces | An ID with an outer space needs a confirmation |
| g | The form hid a date without a time, and dropped a label's line break | The browser sanitizes inputs | Times are normalized, and an unedited field keeps its value |
| h | An invalid content type showed "not confirmed" | `fetch` threw after the attempt was noted | Both checks precede that |
| i | Date fields overlap; "Load more" closes payloads | A fixed width; each page rebuilt the list | The fields take their own width, and items with an open disclosure are kept (`ConsoleTest`) |

`ConsoleRepairTest.actionsUseOnlyTheFilterThatTheFormShows` covers c and g, and `nodeWithoutAReportToANewControllerIsNotNamedAtOnce` covers d.

## K30: counters miss a command at a leader change

No fix is possible for counters in memory. Take two histories in which a leader proposes a command and then dies: in one it has applied and counted
the command and been scraped, and in the other it has not. The new leader has the same log in both, so it counts twice in the first or not at all in the
second. The manual promises only the former, and names the change feed for exact counts.
