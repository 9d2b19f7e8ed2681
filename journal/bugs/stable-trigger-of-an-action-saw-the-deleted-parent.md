# A STABLE trigger of an action's row saw the deleted parent

Found by an independent model tester.

**How it showed.** A `STABLE` `BEFORE DELETE` trigger that raises an error while its row's parent exists refused the parent's cascade.

**Cause.** A non-volatile function reads at its statement's snapshot. In PostgreSQL an action is a statement of its own, with a later snapshot. Here it shared the outer one. The generator had only volatile triggers.

**Fix.** Before an action on a table with such a trigger, the writes are buffered. The trigger's queries are nested statements that see the buffer up to that point, and so none of the action's own rows.

**Test.** `CascadeTriggerOrderTest.stableTriggerOfAnActionSeesTheWritesBeforeThatAction`, and `STABLE` triggers in `RandomTriggerTest`.
