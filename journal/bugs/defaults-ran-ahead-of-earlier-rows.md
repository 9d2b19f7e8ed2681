# Defaults ran ahead of earlier rows

Found by an independent model tester.

**How it showed.** COPY gave every row the same `max(position) + 1`, and `currval` in a trigger returned the last row's id.

**Cause.** Defaults were evaluated for a whole batch before its first write.

**Fix.** A plan that orders its rows writes them singly. Its sequence calls are single too if a function may use a sequence or a setting.

**Cost.** One sequence request for each row beside such a function. `journal/design/ordered-rows-and-nested-statements.md` has the figures.

**Test.** `routines/row_order.test`.
