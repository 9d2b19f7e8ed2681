# Table rewrites

## Problem

The migrations of three project trackers stopped at a change of a column's type, or at dropping a primary key. Adding a serial column failed too. The only
rewrite was ADD PRIMARY KEY, which copied rows unchanged and applied the statement's other actions to the old table and its copy alike.

## One switch instead of gradual states

`ALTER a TYPE int USING a::int, ADD UNIQUE (a), ADD FOREIGN KEY (a) ...` has an index and a key that cannot exist on the old storage, whose column is text.

| Option | Verdict |
|---|---|
| A hidden column that writers fill, swapped in afterwards | Writers never wait, but each evaluates USING and can fail on it. It cannot change a primary key, which places the rows. Not built |
| Rewrite first, then apply the other actions as a second change | A failed validation could no longer undo the rewrite. Not built |
| The copy has the final definition from the start, and everything is validated on it | Chosen. The old table keeps its definition, so a rollback only drops the copy |

A key that references a converted column is validated through a second, guarded key to the copy. Making the child tables read-only was simpler, but
would have stopped writes to tables that the statement does not name.

The keys of the source used to be *guarded* during a copy, which also hid them from `pg_constraint`. A dump taken then lacked them. They are now *suspended*, which acts alike and stays visible.

## Copying each row once

Tasks are repeated after a move or a crash, so an insert that finds its key taken must tell its own earlier copy from a duplicate. The copy used to keep the
old hidden key for that; a converted key cannot be kept. A copy's stamp is now a hash of its source's key.

That fails if the new key is volatile, as in `ADD id serial PRIMARY KEY`: a second attempt draws another key and inserts the row again.

| Option | Verdict |
|---|---|
| Seed the random source from the row's key | Does not cover `nextval` or the clock |
| Fail the job when a task is interrupted | A large table would never finish while partitions move |
| Insert the copy and a marker beside the source in one transaction | Each batch would span hundreds of partitions |
| Store the first conversion beside the source, and always copy that one | Chosen. One more local write for each row, only for volatile keys |

Without it, all nine crash schedules of `TableRewriteTest` end with extra rows.

## Measurements

500,000 rows with one foreign key, three local nodes on 6 cores of a shared machine, load average 25, three runs:

| Change | Seconds |
|---|---|
| The type of a plain column | 4.7, 4.0, 4.8 |
| The type of the referencing column, which is validated again | 4.8, 4.0, 4.5 |
| A new serial primary key, through the scratch relation | 6.5, 5.9, 9.0 |
| Back to the old primary key | 5.5, 4.6, 6.1 |

## CHECK constraints

The catalog stores a CHECK as text, so a new column type changed its meaning: `price / 2 > 0` became an integer division. A widening without a rewrite did not
bind it at all, and after `ALTER days TYPE bigint` under `CHECK (start + days < ...)` every write failed with 42883. PostgreSQL also parses the text again, but
prints it with its implicit casts first. A type change now does the same. Storing the casts from the start would have changed every definition that users see.
