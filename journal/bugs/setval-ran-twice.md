# setval ran twice during unrelated DDL

Found by an independent model tester (recorded histories). While another session added and dropped a column, `nextval` returned
values twice.

## Cause

`setval` took effect, the statement was retried under the new catalog version, and the second call set the counter back.

## Fix

A call that cannot be undone (`setval`, a signal, an advisory unlock) disables retries. So that this rarely fails the statement, a
plan with such a call starts in locking mode if it writes, and with a certain snapshot if it names a table.

Cost: such a statement that names a table needs all partitions, and one round to them.

## Test

`StatementRetryTest.setvalOfAQueryTakesEffectOnce` and `setvalOfAWriteTakesEffectOnce`; all six cases failed before the fix.
