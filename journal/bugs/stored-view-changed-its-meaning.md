# Two kinds of view that 0.4.0 stored changed their meaning

**Found by** an independent model tester of the fixes to name resolution.

**Symptom.** After an upgrade, `SELECT o FROM o()`, where `o` returns a table of one column, gave `(1)` in place of `1`, and `o + 1` failed.
`ORDER BY lower(public.a.title)`, where `a` is an alias, gave 42P01. An unreadable view blocked changes of its tables and every enum rename.

**Cause.** A view is stored as text and bound at each use. [Such a function's row](function-column-has-the-wrong-name.md) stopped being a scalar,
and [a schema before an alias](schema-qualified-name-means-an-inner-item.md) stopped resolving. 0.4.0 stored both forms as written.

**Fix.** In a view's stored text, the binder gives both forms their old meaning, and the next adaptation of the view stores them in the current form.

- The items of a stored view have unique names, so a schema before one is ignored.
- 0.4.0 listed all of a function's columns in its alias. So one column with such a list is a scalar, and `CREATE VIEW` refuses the whole row in that form.
  Without the refusal, restoring a dump turned `o::text` into `(1)` without an error.
- A view whose column no longer has its stored type gives 42804 with the view's name. An unreadable view blocks a change of a type only if it names some type.

Rewriting the text without binding it was rejected: a bare name can also be a column of `USING`, a result column, or a column in a key that 0.4.0 copied.

**Cost.** A new view cannot use the whole row of a one-column function with a column list, or of a built-in one. A change of a type binds each view once more.

A dump has the stored text, which needed [another fix](dump-of-a-released-view-did-not-restore.md).

**Test.** `ReleasedViewTest`. On a one-node cluster that 0.4.0 created, 9 of 11 views failed or differed before the fix, and none after it.
