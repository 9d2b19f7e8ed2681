-- format-3-expressions.tar.gz is the data directory of one node of release 0.2.0 after this script.
CREATE TABLE owners (id int PRIMARY KEY);
INSERT INTO owners VALUES (1), (2), (3);

CREATE TABLE orders (id int PRIMARY KEY, label text, content bytea, day date, state text,
  owner_id int REFERENCES owners ON DELETE CASCADE);
CREATE UNIQUE INDEX orders_number ON orders (substring(label from '^.*?(\d+)'));
CREATE INDEX orders_content ON orders (encode(content, 'base64'));
CREATE INDEX orders_day ON orders (nullif(day, timestamp '2000-01-01'));
CREATE INDEX orders_partial ON orders (state) WHERE regexp_replace(label, '^.*?\d+', '') = '23';
INSERT INTO orders VALUES (1, 'order 123', decode(repeat('00', 57), 'hex'), '2024-02-29', 'open', 1);

-- The two keys differ in release 0.2.0, and are equal in PostgreSQL.
CREATE TABLE tickets (id int PRIMARY KEY, label text, owner_id int REFERENCES owners ON DELETE CASCADE);
CREATE UNIQUE INDEX tickets_number ON tickets (substring(label from '^.*?(\d+)'));
INSERT INTO tickets VALUES (1, 'ticket 1', 1), (2, 'ticket 12', 2);

CREATE TABLE people (id int PRIMARY KEY, name text CHECK (name ~ '^[\p{L} ]+\z'), age int);
INSERT INTO people VALUES (1, 'Zoë', 0);

-- Only RE2 has \Q.
CREATE TABLE quotes (id int PRIMARY KEY, body text CONSTRAINT quotes_check CHECK (body ~ '\Qa.\E'),
  owner_id int REFERENCES owners ON DELETE CASCADE, editor_id int REFERENCES owners ON DELETE SET NULL);
CREATE INDEX quotes_body ON quotes (editor_id, (body ~ '\Qa.\E'));
INSERT INTO quotes VALUES (1, 'a.', 1, NULL), (2, 'a.', 2, 1), (3, 'a.', 2, 3), (4, 'a.', 2, NULL);

-- The condition is true in release 0.2.0, and false in PostgreSQL.
CREATE TABLE codes (code text CONSTRAINT codes_check CHECK (substring(code from '^.*?(\d+)') = '12'));
INSERT INTO codes VALUES ('a12');
