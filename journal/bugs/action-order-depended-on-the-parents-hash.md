# The order of a row's actions depended on its parents' hash

**Found by** an independent model tester, who compared ordinary audit, counter and history triggers with PostgreSQL 15 and release 0.4.0.

**Symptom.** A team's delete cascades to its owners and projects, which null and delete the same 20 tasks. PostgreSQL fires a task's UPDATE trigger 20 times or never, as the owners' or the projects' foreign key is older. KinDB fired it 12 and 8 times.
A `BEFORE UPDATE` trigger whose history row references the task got a false 23503 in both schemas. Release 0.4.0 had passed that statement, since it did not fire the trigger.

**Cause.** `WriteApplier` ordered a row's actions as their parents, and a wave is in key order. The history row was inserted after its task's delete, and `LateTriggerCheck` ignores an insert with a generated key.

**Fix.** The actions follow the order in which the previous wave's edges reached their parent tables. A late trigger that violates a foreign key below its row's lost keys gives 0A000.

**Rejected.** Sorting the wave itself would change the buffer's order for every cascade. A rank for each row would be exact for several roots too, but needs memory for each row, and SQL leaves the order of those roots open.

**Cost.** One set insertion for each row that an action changes.

**Open.** If the SET NULL comes first, the history trigger is refused. A `BEFORE` trigger that reads other changed rows sees them too late. Both need the triggers to run within the waves, which was not tried.

**Tests.** `CascadeTriggerOrderTest`, with two expected failures for the open cases.
