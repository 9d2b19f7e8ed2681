# `kindb restore` loaded rows without a computed setting

**Found by** an independent model tester (fixes of SQL).

**Symptom.** After `SELECT 1, set_config('timezone', 'Asia/Tokyo', false)`, a COPY stored times that were nine hours off. A `set_config` with `nextval` ran six times. The advance check missed DO blocks, and
ignored a script's ROLLBACK.

**Cause.** The restore recognized settings by a prefix, repeated those on its loading connections, and assumed that nothing else changes a setting.

**Fix.** The default is reversed: only a constant setting is repeated, and after any other mention of `set_config` the rows load on the script's own connection. Comments no longer affect the
classification. The check runs DO, and represents the script's blocks by savepoints.

Another tester then found that DISCARD ALL did not reach the loading connections. It now does, and `discardAllResetsTheSettingsOfRows` failed before that.

**Cost.** Such a script loads without parallel jobs.

**Tests.** `RestoreScriptTest.computedSettingRunsOnceAndAppliesToRows` and four cases of `truncatedOrUnsupportedScriptChangesNothing` failed before the fix.
