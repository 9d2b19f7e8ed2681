# A SET inside a function with a SET clause was hidden until the commit

Found by `RandomRoutineTest`.

**How it showed.** The rest of the transaction read the old value, and later ones the new value.

**Cause.** The clause restored its previous value, whatever the body had done.

**Fix.** It restores nothing after a SET without LOCAL, as in PostgreSQL.

**Cost.** None.

**Test.** `RandomRoutineTest`.
