# Long expression evaluations

## Problem

Expressions run on an event loop, and so does the timer of `statement_timeout`. `position` of 500,000 characters in 2,000,000
froze a node for at least 50 s. So did a global `regexp_replace` on 100,000 characters. The belief that RE2/J makes patterns
harmless was wrong: one match is linear in the text, but each of n matches may scan the rest of it. Linear functions are a
risk too, since a statement yielded only after 2,048 rows, and one row can hold 32 million characters.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Read the clock inside functions | Honors a timeout, but without one the node still freezes |
| Refuse a call above a number of steps | RE2/J's steps can only be overestimated, so valid calls on a few megabytes would fail |
| Resumable functions | Needs a regular expression engine of our own |
| Run all pattern matches on a worker | A thread switch for each row of an ordinary `LIKE` |
| Count steps, and start a call again on a worker at a limit | Chosen |

Substring search, `trim`, `translate` and literal `LIKE` segments became linear instead. The executor could already abandon a
row and evaluate it again when a subquery's value arrived, and a long call uses the same mechanism.

A loop runs one long call at a time, because the log's writes share the workers. A runaway call therefore delays that loop's
other long calls, but no other statement. Constant folding runs while planning, where nothing can yield, so it now skips calls
on more than 1,024 characters.
