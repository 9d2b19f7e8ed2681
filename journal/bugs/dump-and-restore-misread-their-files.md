# Dump and restore misread their files

| Symptom | Cause | Fix | Rejected |
|---|---|---|---|
| `dump --file LINK` exited with 0, and the link's target kept the old backup | `isRegularFile` follows links, and `move` does not | Resolve the link first, also a dangling one | Writing through the link, as pg_dump does: a failed dump would destroy the previous one |
| A tree of 25,000 rows gave 23503 if its self-referencing key existed | One COPY became parallel transactions | Its batches run in order, and one that lacks parents runs again with twice as many batches | One transaction: it limits trees whose parents come first too. Dropping the key meanwhile: an interrupted restore would leave the table without it |
| `SET client_encoding = 'SQL_ASCII'` gave "This connection has been closed" | pgjdbc closes a connection whose encoding changes | The statement becomes `UTF8`, which each line is checked to be. Another encoding is refused by name | Decoding other encodings: `pg_dump --encoding` and `iconv` do that |
| A literal lost its CR if only the first line ended with CRLF | That line decided for the file | CRs are removed only if every line has one. The scan ends at the first bare LF | Never removing them, as psql: a dump that an editor converted would gain CRs in its literals |
| gzip, an archive, UTF-16 and Latin-1 all gave "Input length = 1" | A buffered decoder fails ahead of the current line | Lines are split as bytes and then decoded, so the error has a line and the conversions. gzip is read | |
| A dump took 60 snapshots and failed during cascades from a healthy table named `incomplete_...` | Every orphan of such a table counted as a lost parent | The snapshot's tombstones tell which orphans are cascade steps, as for a `NOT VALID` key | |

`BackupTest`, `ScriptReaderTest` and `DumpTest` have a test for each row.
