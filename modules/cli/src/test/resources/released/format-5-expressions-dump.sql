-- KinDB dump, format 1

SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SET statement_timeout = 0;
SET kindb.copy_oversized_rows = on;
SET TimeZone = 'UTC';

CREATE DOMAIN public.greeting AS text CONSTRAINT names_ann CHECK ((to_tsvector('simple', value) @@ 'ann')) CONSTRAINT short CHECK ((length(value) < 99));
CREATE DOMAIN public.topic AS tsquery CONSTRAINT not_spam CHECK ((value <> 'spam'));
CREATE TABLE public.alerts (
  id integer NOT NULL,
  p tsquery,
  q topic,
  body greeting,
  n bigint,
  day text,
  due timestamp with time zone,
  same boolean GENERATED ALWAYS AS ((p = q)) STORED,
  CONSTRAINT positive CHECK ((id > 0)),
  CONSTRAINT not_same CHECK ((NOT same)),
  CONSTRAINT different CHECK ((p <> q)),
  CONSTRAINT has_words CHECK ((length(to_tsvector('simple', body)) > 0)),
  CONSTRAINT is_oid CHECK ((n::oid IS NOT NULL)),
  CONSTRAINT is_date CHECK ((to_date(day, 'YYYY TZH') IS NOT NULL)),
  CONSTRAINT is_due CHECK ((due > now())),
  CONSTRAINT alerts_pkey PRIMARY KEY (id)
);
CREATE TABLE public.pairs (
  id integer NOT NULL,
  p tsquery,
  q tsquery,
  n bigint,
  same boolean GENERATED ALWAYS AS ((p = q)) STORED,
  other tsquery NOT NULL GENERATED ALWAYS AS (CASE WHEN (id = 2) THEN p ELSE NULLIF(p, q) END) STORED,
  CONSTRAINT pairs_pkey PRIMARY KEY (id)
);
CREATE TABLE public.readers (
  id integer NOT NULL,
  query tsquery,
  CONSTRAINT readers_pkey PRIMARY KEY (id)
);
CREATE TABLE public.topics (
  query tsquery NOT NULL,
  CONSTRAINT topics_pkey PRIMARY KEY (query)
);

COPY public.alerts (id, p, q, body, n, day, due) FROM stdin;
1	'spam':*	'spam':A	ann@one.org_bob@two.org	-1	2020 +99	2027-01-10 13:46:45.743549+00
2	'cat'	'dog'	ann	1	2020 +01	2999-01-01 00:00:00+00
\.

COPY public.pairs (id, p, q, n) FROM stdin;
1	'a'	'a':*	-1
2	'b'	'b'	1
\.

COPY public.readers (id, query) FROM stdin;
1	'rat'
2	'rat':A
3	'rat':*
\.

COPY public.topics (query) FROM stdin;
'rat':*
'rat':A
'rat'
\.


ALTER TABLE public.readers ADD CONSTRAINT readers_query_key UNIQUE (query);
ALTER TABLE public.pairs ADD CONSTRAINT pairs_same_key UNIQUE (same);
CREATE UNIQUE INDEX one_equal_pair ON public.pairs USING btree (((id > 0))) WHERE (p = q);
ALTER TABLE public.readers ADD CONSTRAINT readers_query_fkey FOREIGN KEY (query) REFERENCES topics(query) ON DELETE CASCADE;
CREATE INDEX alerts_of_ann ON public.alerts USING btree (id) WHERE (to_tsvector('simple', body) @@ 'ann');
CREATE INDEX pairs_by_oid ON public.pairs USING btree ((n::oid));

-- KinDB dump complete
