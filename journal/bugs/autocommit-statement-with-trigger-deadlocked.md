# An autocommit statement with a trigger failed in a deadlock

Found by an independent model tester.

**How it showed.** A DELETE with an audit trigger and a concurrent INSERT of a restricting reference gave 40P01 in every race.

**Cause.** The statement ran in an implicit block, whose statements are never repeated after a deadlock.

**Fix.** The only statement of such a block is the preferred victim, and runs again. Its nested statements pass the deadlock up to it.

**Cost.** An EXCEPTION block no longer sees that deadlock.

**Test.** `NestedStatementTest.autocommitStatementRunsAgainAfterADeadlock`.
