# Differences in what PostgreSQL leaves unspecified

An independent model tester (clients and connectors) compared prepared statements across DDL with PostgreSQL 15. These differences are kept. All but the second were reproduced.

| Difference | Cause | Why it stays |
|---|---|---|
| In a pipeline of `INSERT`s of which one fails, the earlier ones return higher serial values | The pipeline runs as one statement, and after a failure again one by one, to give the error to the right Execute | Sequences may have gaps, and the error rolls those rows back |
| Such a pipeline can succeed where PostgreSQL gives 23505, because a serial value collided with an explicit one | The second run draws new values | PostgreSQL does the same if another session draws the colliding value first. Replaying the values would need a log of draws for each execution, across all attempts |
| Values are skipped while another session runs DDL | Presumably an attempt that is repeated under the new catalog. The same seeds skipped none without that DDL | Sequences may have gaps |
| A Bind with an invalid parameter, for a statement whose result type has changed, gives 0A000 instead of 22P02 | A parameter's error is reported only once the statement's description is confirmed | Both errors are true. The other order could blame a valid value under an outdated catalog |
| In a multi-row `VALUES`, an explicit `nextval(s)` and a default on `s` run in column order. PostgreSQL runs the default last | Defaults are part of each row's expressions | PostgreSQL does not define the order of evaluation |
