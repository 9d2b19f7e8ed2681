# Reference ids from column stamps; the reverse index as an ordinary index

## Problem

A cascade step must act only on the reference that its entry was made for (I8), so the row and the
entry share a reference id. Storing one id per constraint in the row has two costs: 8 bytes and a
constraint id per foreign key, and no id in existing rows when a foreign key is added.

## Options

| Option | Row overhead | Backfill |
|---|---|---|
| One id per constraint | 10 bytes or more per foreign key | Rewrites every row, or uses id 0 for all of them |
| The row's version | None | Every update would have to rewrite all entries |
| One stamp per row, plus one for each indexed column that changed later | 8 bytes until an indexed column changes | Read-only |

I chose the third. An entry's id is a polynomial over its columns' stamps, so it is defined for any
index, present or future. Stamps are random rather than timestamps: a blind insert reads nothing, so two
gateways could use the same hybrid timestamp for the same key, and adding the node id makes 12 bytes. A
wrong match needs equal 63-bit values for the same child, parent and constraint.

The id is part of the entry's key, so a key is never written twice. Entry removal then needs no lock, no
fence and no outcome record, and can be repeated forever. Readers need not wait for it either.

## The reverse index

With that, a reverse index is just an index on the child's columns, partitioned by its first column,
and lands beside the parent because the hash ignores the table. One encoder, one backfill and one audit
serve both kinds of index. For a foreign key to a UNIQUE key, the entries land beside the UNIQUE entry,
not the parent row. I considered keying them by the parent's primary key instead, but a NOT VALID
reference to an absent parent would have no key.

That remote range hid a wrong cascade, found by reasoning while writing the driver: the tombstone
finishes and frees the UNIQUE key; a new parent takes it and gets children; a deposed leader, or a new
one that never learned that the steps were done, scans the range and deletes the new children. Their
reference ids are valid, so I8 does not help. The fix has two parts: record "children done" durably
before the UNIQUE entry goes, and confirm leadership after each remote page.
