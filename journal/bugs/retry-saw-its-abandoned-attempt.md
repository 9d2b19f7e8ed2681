# A retry saw the lastval() of its abandoned attempt

Found by an independent model tester (clients). `INSERT INTO comments (task_id, ...) SELECT lastval(), ...` met a row lock, ran
again, and stored the comment id that its first attempt had drawn.

## Cause

Sequence calls and `set_config` changed the session at once, and nothing restored it for the next attempt.

## Fix

`SessionCheckpoint` restores `currval`, `lastval`, the settings and the advisory locks before each further attempt, also for a
batch of inserts that falls back to single executions. A `nextval` that is answered after its attempt has ended records nothing.

Cost: not measured; a checkpoint copies no state.

## Test

`StatementRetryTest` has another session force a retry in six ways, and checks the session's state afterwards.
`RetryReasonTest` forces every reason for a retry, six of them by injected votes, and checks the gateway's counter of that reason.
