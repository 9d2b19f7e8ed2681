# The SQL parser

## Problem

Real clients must work unmodified, and a clause must never be ignored. In a survey of nine Java parsers on 924 statements
recorded from psql, pgbench, pg_dump, pgjdbc, Flyway and Hibernate, only pgCodeKeeper's ANTLR grammar (98.7%) parsed
`ON DELETE SET NULL (columns)`. Two others built trees that silently lacked `DEFERRABLE`. That is the risk of any converter
from a large grammar to a small tree: the grammar has 490 rules, and we want a fraction of them.

## Making an ignored clause impossible

The usual converter calls generated accessors (`context.whereClause()`), and whatever it does not ask for is lost. Ours never
sees the generated classes. It reads children in order through a cursor, `SyntaxNode`, and the cursor fails with 0A000 if a
converter returns with a child unread. The error's text is the run of keywords at that child, so `FOR UPDATE SKIP LOCKED`,
`PARTITION BY HASH` and `MATCH PARTIAL` are refused by name without a line of code for each. Of the 37 refusals in the first
test table, 36 had the expected text on the first run. A few need their own text, because the keywords mislead:
`CREATE TABLE ... AS` would read "CREATE TABLE is not supported", and a window frame read "ROWS is not supported".

## Our own tokenizer

The library's lexer rejects `E'a\'b'`. Patching the text before lexing needs a scanner that knows every quoting form, which is
most of a tokenizer, so we wrote the tokenizer. It also gives exact error positions, limits before the grammar runs, and a place
to repair what the grammar rejects (`SET ROLE 'x'` from Flyway, transaction modes without commas).

It allowed one shortcut. Leading `VALUES` rows of constants become a single token, and never get a parse tree.

Thread CPU time, Temurin 25, a shared AMD EPYC machine, lowest and highest of four samples:

| Statement | Time |
|---|--:|
| Grammar load and warm-up | 380 to 450 ms |
| One-row INSERT | 2.7 to 4.0 µs |
| SELECT by key with ORDER BY and LIMIT | 4.9 to 6.1 µs |
| 1,000 rows through the grammar | 1.1 to 1.5 ms |
| 1,000 rows as one token | 0.15 to 0.26 ms |
| 250,000 rows as one token | 37 to 72 ms |

## Wrong guess: bracket depth bounds the cost

We limited brackets and rule recursion, and the nesting tests passed. Then a flat `a LIKE 'x' OR ...` with 1,000 terms
overflowed the stack, which would have stopped a node. The grammar has two alternatives, `LIKE vex` and `LIKE vex ESCAPE vex`,
and `vex` includes `OR`, so at each `LIKE` ANTLR searches the whole remaining expression for an `ESCAPE`.

| Attempt | Result for 1,000 terms |
|---|---|
| Decide `LIKE` ourselves, by scanning to the end of the pattern | 13 ms. But inside parentheses the enclosing decision still carries both alternatives |
| Also count configurations per lookahead step, and catch `StackOverflowError` | Refused with 54001, after 10 s |
| Instead count the calls and depth of ANTLR's closure method | Refused after 3 ms (with 200 terms already cached; those took 40 ms to refuse). No error is caught |

The first and third are kept, in `BoundedPredictor`. 100 terms inside parentheses parse in 86 ms the first time and 0.2 ms
afterwards. The bound counts only uncached work, so a statement near it may be refused once and accepted later.

The first bracket limit was 50, from a survey figure of 0.3 s for 100 levels. Measured here, the first 49 levels took 44 to
62 ms and the next 49 about 30 ms, so the limit is 100.

## Stored expressions are formatted, not copied

A `CHECK` is stored as text. Keeping the user's text would make `RENAME COLUMN` a token substitution, which is wrong for
`length(length) <> 'length'`. We store the text that `SqlFormatter` prints from the tree, and a rename is parse, substitute,
print. A test checks for every expression form that the printed text parses to an equal tree.
