-- KinDB dump, format 1

SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SET statement_timeout = 0;
SET kindb.copy_oversized_rows = on;
SET TimeZone = 'UTC';

CREATE TABLE public.accounts (
  id integer NOT NULL,
  email text,
  active boolean,
  origin text,
  code text,
  CONSTRAINT accounts_email_check CHECK ((email <> '')),
  CONSTRAINT accounts_pkey PRIMARY KEY (id)
);
CREATE TABLE public.codes (
  code text
);
CREATE TABLE public.orders (
  id integer NOT NULL,
  label text,
  content bytea,
  day date,
  state text,
  owner_id integer,
  CONSTRAINT orders_pkey PRIMARY KEY (id)
);
CREATE TABLE public.owners (
  id integer NOT NULL,
  CONSTRAINT owners_pkey PRIMARY KEY (id)
);
CREATE TABLE public.people (
  id integer NOT NULL,
  name text,
  age integer,
  CONSTRAINT people_pkey PRIMARY KEY (id)
);
CREATE TABLE public.quotes (
  id integer NOT NULL,
  body text,
  owner_id integer,
  editor_id integer,
  CONSTRAINT quotes_pkey PRIMARY KEY (id)
);
CREATE TABLE public.tickets (
  id integer NOT NULL,
  label text,
  owner_id integer,
  CONSTRAINT tickets_pkey PRIMARY KEY (id)
);

COPY public.accounts (id, email, active, origin, code) FROM stdin;
1	Ann@example.com	t	owners	12
2	ann@example.com	f	owners	12
\.

COPY public.codes (code) FROM stdin;
a12
\.

COPY public.orders (id, label, content, day, state, owner_id) FROM stdin;
1	order 123	\\x000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000	2024-02-29	open	1
\.

COPY public.owners (id) FROM stdin;
1
2
3
\.

COPY public.people (id, name, age) FROM stdin;
1	Zoë	0
\.

COPY public.quotes (id, body, owner_id, editor_id) FROM stdin;
4	a.	2	\N
1	a.	1	\N
2	a.	2	1
3	a.	2	3
\.

COPY public.tickets (id, label, owner_id) FROM stdin;
1	ticket 1	1
2	ticket 12	2
\.


SET kindb.outdated_expressions = on;
ALTER TABLE public.people ADD CONSTRAINT people_name_check CHECK ((name ~ '^[\p{L} ]+\z')) NOT VALID;
RESET kindb.outdated_expressions;
SET kindb.outdated_expressions = on;
ALTER TABLE public.quotes ADD CONSTRAINT quotes_check CHECK ((body ~ '\Qa.\E')) NOT VALID;
RESET kindb.outdated_expressions;
SET kindb.outdated_expressions = on;
ALTER TABLE public.codes ADD CONSTRAINT codes_check CHECK (("substring"(code, '^.*?(\d+)') = '12')) NOT VALID;
RESET kindb.outdated_expressions;
CREATE UNIQUE INDEX accounts_email ON public.accounts USING btree (lower(email)) WHERE active;
CREATE UNIQUE INDEX orders_number ON public.orders USING btree ("substring"(label, '^.*?(\d+)'));
SET kindb.outdated_expressions = on;
CREATE UNIQUE INDEX tickets_number ON public.tickets USING btree ("substring"(label, '^.*?(\d+)'));
RESET kindb.outdated_expressions;
ALTER TABLE public.orders ADD CONSTRAINT orders_owner_id_fkey FOREIGN KEY (owner_id) REFERENCES owners(id) ON DELETE CASCADE;
ALTER TABLE public.tickets ADD CONSTRAINT tickets_owner_id_fkey FOREIGN KEY (owner_id) REFERENCES owners(id) ON DELETE CASCADE;
ALTER TABLE public.quotes ADD CONSTRAINT quotes_owner_id_fkey FOREIGN KEY (owner_id) REFERENCES owners(id) ON DELETE CASCADE;
ALTER TABLE public.quotes ADD CONSTRAINT quotes_editor_id_fkey FOREIGN KEY (editor_id) REFERENCES owners(id) ON DELETE SET NULL;
CREATE INDEX orders_content ON public.orders USING btree (encode(content, 'base64'));
CREATE INDEX orders_day ON public.orders USING btree (NULLIF(day, '2000-01-01'::timestamp));
CREATE INDEX orders_partial ON public.orders USING btree (state) WHERE (regexp_replace(label, '^.*?\d+', '') = '23');
SET kindb.outdated_expressions = on;
CREATE INDEX quotes_body ON public.quotes USING btree (editor_id, ((body ~ '\Qa.\E')));
RESET kindb.outdated_expressions;
ALTER TABLE public.accounts ALTER COLUMN origin SET DEFAULT 'owners'::text::regclass::text;
SET kindb.outdated_expressions = on;
ALTER TABLE public.accounts ALTER COLUMN code SET DEFAULT "substring"('item 12', '^.*?(\d+)');
RESET kindb.outdated_expressions;

-- KinDB dump complete
