-- format-4-expressions.tar.gz is the data directory of one node of release 0.2.0 after format-3-expressions.sql and this script,
-- which release 0.3.0 then upgraded. format-4-expressions-dump.sql is the dump that 0.3.0 wrote of it.
CREATE TABLE accounts (id int PRIMARY KEY, email text CHECK (email <> ''), active boolean,
  origin text DEFAULT 'owners'::regclass::text, code text DEFAULT substring('item 12' from '^.*?(\d+)'));
CREATE UNIQUE INDEX accounts_email ON accounts (lower(email)) WHERE active;
INSERT INTO accounts (id, email, active) VALUES (1, 'Ann@example.com', true), (2, 'ann@example.com', false);
