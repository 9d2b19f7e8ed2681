# One list of stored expressions

**Problem.** The catalog stores defaults, checks, generated columns, index keys, trigger conditions and parameter defaults as text. Each rename and drop
had its own list of the kinds that it knew, and the kinds that 0.4.0 added were missing from most. Six test scripts showed it.

| Option | Result |
|---|---|
| Add triggers, parameters and domains to each of the four lists | Twelve more cases, and the next kind would be missing again |
| Store bound trees or ids in place of names | Needs a new format and a conversion of every released catalog. Texts of 0.4.0 would still need the textual rules for that conversion |
| `StoredText.listTexts`: each text with a probe that binds it, and a writer that replaces or drops it | Chosen. The renames of enums and relations, and the drops of relations, types and functions, each became one loop |

Views keep their own mechanism, since they have resolved dependencies and are verified after each change.

`StoredTextTest` crosses 21 expressions with 17 changes, beside PostgreSQL. It passed at its first run except for one pair: `DROP FUNCTION ... CASCADE`
of a function in a domain's default. We dropped only the default, and PostgreSQL drops the domain with all its columns. That now gives 0A000.

**Not repairable.** A trigger or parameter of 0.4.0 whose timestamp constant has no offset has lost its session's time zone. One whose label was already
renamed has lost that label. Both must be created again.
