# Running frameworks unmodified

## Problem

ActiveRecord could not connect, Django could not migrate, and the introspection of SQLAlchemy, Prisma, Drizzle and Sequelize failed. Each failure hid the next.

## Finding the blockers

Running a framework until its first error shows one blocker for each build. Instead, each program ran on PostgreSQL with `log_statement = all`, and every distinct catalog query
of that log was replayed on KinDB. One pass listed all of them, and after one round of changes all seven programs passed.

Errors were the easy part. Three catalog values were wrong without any error:

| Value | Effect | Found by |
|---|---|---|
| `pg_class.reltype` was 0 | Prisma filters on `reltype > 0`, and would have seen tables without columns | Reading the replayed query |
| `pg_proc` was empty | ActiveRecord asks it whether `lower` accepts a column's type. An empty `pg_cast` beside it would have made `case_sensitive: false` compare with regard to case | Redmine's user validation; the small program had none |
| A default of type `interval` ignored `IntervalStyle` | ActiveRecord could not parse it and saw no default | Comparing `schema.rb` with PostgreSQL's |

So `FrameworkTest` requires the introspected schema to equal PostgreSQL's, and a catalog is empty only if the feature is absent. The statistics views list tables and indexes but lack their counters, which give 0A000 instead of 0.

## Decisions

**`DISABLE TRIGGER ALL` stays refused.** Rails wraps it in a savepoint, rescues the error and loads its fixtures with the keys enforced, which is its documented behavior without a superuser. Accepting it as
a no-op would ignore a clause. Treating it as "defer every key" would load fixtures in any order, but RESTRICT cannot be deferred and cascades would still run, so it would be a third behavior that nobody expects.

**One form of `DO`.** Sequelize creates each enum in `BEGIN ...; EXCEPTION WHEN duplicate_object THEN null; END`. The accepted conditions are raised only while a statement is bound, so ignoring one is an empty schema change and
needs no savepoint. Anything else is 0A000.

**`IntervalStyle` travels with the time zone,** as `OutputStyle`. Accepting the setting without honoring it would have passed the connection, and ActiveRecord reads an interval that it cannot parse as nil.

**An interval's key is its length** in microseconds, encoded as a numeric, since `'1 day' = '24 hours'`. The row keeps the three fields, as it keeps the scale of a numeric.

**Writable `WITH` was left out.** None of the nine programs uses it.

## Wrong guess

Prisma took 65 s on KinDB and 4 s on PostgreSQL, in five of five runs, which looked like `cascade_wait` or a slow catalog join. It was neither: the schema was in place after 0.3 s, no connection was open, and the
process waited for a 60 s timer that the WebAssembly engine had not cleared. Why it starts that timer against one server only is not known; the two received the same statements. The test's configuration unreferences it.
