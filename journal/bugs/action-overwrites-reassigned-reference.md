# An action overwrote a reference that had been given to another parent

**Found by** an independent model tester of cascades.

**Symptom.** A task has one user as reporter and assignee. One session assigns it to another user, while a second deletes the
first user in a block, or changes that user's key. Both commit, and the assignee is NULL or the old user's new key.

**Cause.** The two actions read the task at different times. `WriteApplier` applied both to the version that arrived first, and
the commit verified only that one. Row locks did not help: the second action found the lock held, and took the missing value for
an unchanged row ([the same mistake in locking reads](locking-read-returns-outdated-row.md)).

**Fix.** A wave of actions that meets two versions of a row is a write conflict, so the statement runs again with locks. So is a
row that holds a reference whose action did not find it. A locking attempt reads the children again instead, since held locks now
know their version.

**Cost.** One more attempt for an autocommit statement that meets the race.

**Test.** `ActionRaceTest` commits the reassignment at each millisecond of the actions. All three forms gave 100 or NULL before
the fix.
The simulator's `ReassignmentWorkload` catches the mutation `action-version` within 60 seeds. The interleaving test now draws two
references to one parent: 4 of 5,000 seeds gave the released code a false 40001 there, and the fixed code none.

With all three parts of the fix reverted, simulator seeds 42 and 45 of the first 60 lost an assignee. `bench interleavings` reported the false 40001 in seeds 8, 2224, 4118 and 4736
of 5,000, and in none of them with the fix. It sends one statement at a time, so it sees that symptom and not the lost update.
