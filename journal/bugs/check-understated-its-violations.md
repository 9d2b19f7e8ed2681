# The check understated its violations

**Found by** an independent model tester.

**Symptom and cause.** `kindb check` counts the rows of `kindb.check`, which lists at most 1,000. So it said "1000 violations" for any larger number.

**Fix.** At the limit it says "at least", and the manual states the limit.

**Test.** `CheckCommandTest`.
