# An exchange of keys refused rows that reference themselves

## Symptom

`kindb simulate --scenario BACKUP --seed 7300197`, one of 5,000 new seeds. In a published table with `a int NOT NULL UNIQUE REFERENCES t (a)`, `UPDATE t SET a = 4 - a` got 0A000 at its commit.

## Cause

The stream passes one row through a temporary key, which must have a parent. `TemporaryRows` looked for one among the other rows only, although any unused value makes such a row its own parent.

## Fix

`lacksParent` accepts a row that references itself. It costs nothing.

## Test

`StreamEventTest.temporaryRowCanBeItsOwnParent`, and the seed.

## A refusal that stays

`--scenario COMBINED --seed 9100018` exchanged primary keys that reference another column, and no parent was free. That 0A000 is documented, has no effect, and PostgreSQL refuses the statement too.
`ConstraintWorkload` did not know it. It now accepts exactly that message, for a table whose key has a NOT NULL reference that is not deferred, and still checks that the transaction wrote nothing.
An independent review found my first condition, any NOT NULL reference, too wide. A second review found that it accepted the self-reference above, and any table whose key starts with the tenant, which no statement exchanges. It excludes both. It still does not check that no parent was free; `StreamEventTest` does.
