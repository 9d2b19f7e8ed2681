# A group inside a repeated group halted the node

**Found by** an independent model tester (fixes of SQL).

**Symptom.** `regexp_match('12', '^((-)?[1-9][0-9]*,?)*$')` halted its node. [The new matcher](regex-greediness.md) caused this; no release had it.

**Cause.** A scan of one part stopped following empty edges at the part's last state, but still followed that state's character edges. Inside a loop such a path came
round to the part's end again. 50,000 random patterns had missed that. The failed check was an invariant, which halts the node.

**Fix.** No edge is followed from the last state, and the check now fails only its statement. This costs nothing.

**Tests.** `sql/compatible/regex_preferences.test` failed before the fix. `RandomRegexTest` now draws anchored loops.
