-- The cases of scripts/compare-statements, as pgbench scripts. Each starts with "-- case: NAME",
-- followed by "(one client)" if it does not run concurrently. SIZE stands for "small" or "large".
-- :parent and :item are random existing keys, and :fresh is a random unused one.

-- case: SELECT of a constant
SELECT 1;

-- case: SELECT by key
SELECT * FROM SIZE_items WHERE id = :item;

-- case: SELECT by 5 keys
SELECT * FROM SIZE_items WHERE id IN (:item, :item + 1, :item + 2, :item + 3, :item + 4);

-- case: SELECT by UNIQUE key
SELECT * FROM SIZE_parents WHERE code = :parent;

-- case: Newest 20 children
SELECT * FROM SIZE_items WHERE parent_id = :parent ORDER BY id DESC LIMIT 20;

-- case: Next 5 children after a key
SELECT * FROM SIZE_items WHERE parent_id = :parent AND id < :item ORDER BY id DESC LIMIT 5;

-- case: Count of children
SELECT count(*) FROM SIZE_items WHERE parent_id = :parent;

-- case: EXISTS of a child
SELECT EXISTS (SELECT FROM SIZE_items WHERE parent_id = :parent);

-- case: Join to the parent
SELECT i.body, p.name FROM SIZE_items i JOIN SIZE_parents p ON p.id = i.parent_id WHERE i.id = :item;

-- case: Range of 20 keys
SELECT * FROM SIZE_items WHERE id BETWEEN :item AND :item + 19;

-- case: Last 20 rows by key
SELECT * FROM SIZE_items ORDER BY id DESC LIMIT 20;

-- case: Count of all rows (one client)
SELECT count(*) FROM SIZE_items;

-- case: Filter without an index (one client)
SELECT id FROM SIZE_items WHERE score = -1;

-- case: GROUP BY over all rows (one client)
SELECT score % 10, count(*) FROM SIZE_items GROUP BY 1;

-- case: INSERT
INSERT INTO SIZE_notes VALUES (:fresh, :parent, 'note');

-- case: INSERT of 5 rows
INSERT INTO SIZE_notes SELECT :fresh::bigint + n, :parent, 'note' FROM generate_series(1, 5) n;

-- case: INSERT with a serial key
INSERT INTO SIZE_notes (parent_id, body) VALUES (:parent, 'note') RETURNING id;

-- case: INSERT under one hot parent
INSERT INTO SIZE_notes VALUES (:fresh, 1, 'note');

-- case: INSERT ON CONFLICT DO UPDATE
INSERT INTO SIZE_items AS i VALUES (:item, :parent, 0, '') ON CONFLICT (id) DO UPDATE SET score = i.score + 1;

-- case: UPDATE by key
UPDATE SIZE_items SET score = score + 1 WHERE id = :item;

-- case: UPDATE of one hot row
UPDATE SIZE_items SET score = score + 1 WHERE id = 1;

-- case: UPDATE of a reference
UPDATE SIZE_items SET parent_id = :parent WHERE id = :item;

-- case: UPDATE of a parent's children
UPDATE SIZE_items SET score = score + 1 WHERE parent_id = :parent;

-- case: Transaction with FOR UPDATE and 2 writes
BEGIN;
SELECT score FROM SIZE_items WHERE id = :item FOR UPDATE;
UPDATE SIZE_items SET score = score + 1 WHERE id = :item;
INSERT INTO SIZE_notes VALUES (:fresh, :parent, 'note');
COMMIT;

-- case: INSERT, then DELETE by key
INSERT INTO SIZE_notes VALUES (:fresh, :parent, 'note');
DELETE FROM SIZE_notes WHERE id = :fresh;

-- case: 2 INSERTs, then a cascade to 10 rows
INSERT INTO SIZE_parents VALUES (:fresh, NULL, 'parent');
INSERT INTO SIZE_notes SELECT :fresh::bigint + n, :fresh, 'note' FROM generate_series(1, 10) n;
DELETE FROM SIZE_parents WHERE id = :fresh;

-- case: 2 INSERTs, then a restrict probe of 10 rows
INSERT INTO SIZE_owners VALUES (:fresh);
INSERT INTO SIZE_accounts SELECT :fresh::bigint + n, :fresh FROM generate_series(1, 10) n;
DELETE FROM SIZE_owners WHERE id = :fresh;

-- case: ADD COLUMN, then DROP COLUMN (one client)
ALTER TABLE SIZE_invoices ADD COLUMN extra integer DEFAULT 0;
ALTER TABLE SIZE_invoices DROP COLUMN extra;
