# A default lost its enum when its column became text

**Symptom.** After `ALTER phase TYPE text` and `RENAME VALUE 'new' TO 'open'`, an insert stored `new`, and PostgreSQL `open`. `DROP TYPE` succeeded instead of giving 2BP01.

**Cause.** A stored expression could name only the enums of its columns, since partitions evaluate checks without a catalog. So the conversion replaced the cast by its label.

**Fix.** Gateways evaluate defaults with the catalog, so from cluster version 7 a default can name any enum of its database. That also loads PostgreSQL's dumps of such tables.
An added column's default still cannot, since writers fill that column before a block's new types are published.

**Test.** `default_of_another_enum.test`.
