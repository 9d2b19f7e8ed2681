# Rare but valid input was reported as invalid

Found by independent model testers (clients and connectors, with fuzzers that compare with PostgreSQL 15).

| Input | Symptom | Cause and fix |
|---|---|---|
| `'0xf0'::real`, `'nan(1)'::real` | 22P02 | PostgreSQL accepts what `strtod` does. The JDK now parses the hexadecimal form |
| `'epoch 04:00'::date`, `'infinity utc'` | 22007 | A special value had to be the only token. It is now a field that overrides the others, which are still validated |
| `'2020-01-01 10:00 GMT+0100'::timestamptz` | 22023 | A POSIX offset could have no further leading zeros. This one means 100 hours west, so it now gives the 0A000 of all offsets above 18 hours |
| `interval '1 day -1 sec' * -2147483648` | 22008 | The range check used absolute values, which excluded each field's minimum |
| A `--` comment or a carriage return between the parts of a string | 42601 | The scanner skipped only whitespace, and knew only `\n` as a line break |
| `SET lock_timeout = '1500us'`, `'.5s'`, `'1e3'`, `'0x10'` | 22023 | Settings had a narrower number syntax. They also read `'010'` as 10 instead of 8, and rounded differently |

Cost: none.

Tests: `rare_input_forms.test`, which also runs on PostgreSQL and failed before the fix, and `rare_forms_refused.test`.

The octal rule then also applied to the unquoted `SET lock_timeout = 010`, as an independent model tester (entries and operators) found. The parser now drops the leading zeros
of an unquoted integer. The test is in `rare_input_forms.test`.
