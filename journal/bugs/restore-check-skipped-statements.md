# `kindb restore` loaded rows before it refused an unsupported statement

**Found by** an independent model tester (operations).

**Symptom.** With `CREATE INDEX ... USING gin (string_to_array(tags, ';'))`, or a large object, the restore committed all rows and then stopped before
the foreign keys.

**Cause.** The reader split the script only at line ends, so one text could hold a further statement, such as COMMIT. The advance check therefore
skipped every text with a semicolon, and every SELECT.

**Fix.** `StatementSplitter` follows PostgreSQL's quotes and comments, so each text is one statement and is checked. The first call of each
function is planned with EXPLAIN. A SET after another statement on its line, which never reached the loading connections, now does.

**Cost.** None that we know of.

**Tests.** `RestoreScriptTest.truncatedOrUnsupportedScriptChangesNothing`, `settingsApplyInAnyLayout` and
`ScriptReaderTest.splitsAtTheSemicolonThatPostgresSees` failed before the fix.
