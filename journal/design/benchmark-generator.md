# The load generator and its model

## Problem

The sustained rate counts only if no answer is wrong, so the generator must check every answer at up
to 200,000 requests a second, on 200 million rows, while nodes fail. The simple way to know the right
answer is to run one request per workspace at a time. With Zipf 0.8 the hottest of 66,667 workspaces
gets about 2% of the traffic, so that would cap the total near 25,000 requests a second at 2 ms per
request (arithmetic, not measured). It would also remove the races that the product exists to handle.

## Checking under concurrency

| Option | Verdict |
|---|---|
| One request per workspace | Rejected, as above |
| Hierarchical locks in the generator | Concurrent, but an insert never meets the delete of its parent |
| Record a history and check it afterwards | Memory grows with the run; no verdict during a rate search |
| Check each answer against the state at its start plus the writes that overlapped it | Chosen |

Only the last was built. An unfinished cascade and an unknown outcome both become "a write that is
still overlapping", so neither needs its own rules. The hard part is that responses arrive out of
order: a move out of a project can commit before the project's delete and be reported after it. The
model therefore applies a delete only when no unfinished write names the deleted row in a foreign key.

Against PostgreSQL, 225,000 requests on only 40 workspaces of the probe variant gave no false alarm.
The tests also run it through a proxy that drops 2% of requests and responses.

## Representation

The first sketch had an object per row with child lists. But workspace size is independent of
traffic, so the expected workspace of a request has 75 rows, and a scan is cheap. Each workspace is
one sorted `int[]` at 16 bytes a row, with no index. The model is always rebuilt from a table scan:
one path serves a mix after a load, a mix after a mix, and the final check.

## Steady size

I solved the insert proportions by hand and was wrong. A test that runs the planner against the model
alone showed the mean workspace settling well above 75 rows. Inserts per table, relative to 507
comments and attachments; mean rows per workspace after 20 million requests:

| Users, projects, tasks | 500 workspaces | 60,000 workspaces | 500, probe variant |
|---|---|---|---|
| 9, 4, 76 (by hand) | 107 | 79 | 179 |
| 8, 3, 70 | 95 | 77 | 147 |
| 8, 3, 64 | 81 | 77 | 128 |
| 7, 2, 64 | 65 | 78 | 119 |

The generator uses 8, 3, 62. With 60,000 workspaces deletes removed 2.7 to 3.2 rows each. The probe
variant settles higher; I attribute that to holds, which protect projects from deletion.

## Generator CPU

Measured against PostgreSQL on a shared 32-vCPU virtual machine with other builds running, so the
figures are rough. About 70% of the generator's time is in the kernel.

| Configuration | Microseconds per request |
|---|---|
| Platform threads, 30,000/s, not pinned | 84 |
| The same without a socket timeout | 92 |
| Virtual threads on 3 carriers, 30,000/s | 102 |
| Platform threads, saturated on 3 cores (69,000/s) | 41 |
| Virtual threads, 3 cores (reached only 32,000/s) | 67 |
| pgbench running `SELECT 1`, saturated on 1 core | 18 |

I expected virtual threads to win by avoiding context switches. They won only on a single core (68
against 90). The cost per request falls as the cores get busier, since a worker that finds a due
request does not sleep. One platform thread per connection stays.

## Two ways in which the peer was accidentally weak

**Deadlocks.** At 40,000 requests a second on 4,000 workspaces, PostgreSQL served almost nothing. A
cascade locks downwards and an insert locks its two parents, so they deadlock, and each deadlock held
a hot workspace for the default `deadlock_timeout` of 1 s while more connections piled up behind it
(281 deadlocks in one run). The peer now uses 5 ms.

**Direct children.** My first "1,000,000 direct children" were projects. PostgreSQL took 5.4 s,
because each project fires a trigger that looks for tasks. They are now attachments, which have no
children, as in the 0.5 s figure that the target was set against.

The 500,000-row tree takes PostgreSQL 7.8 s here, against 2.1 to 2.6 s in that earlier measurement.
This tree contains the workspace's users, and PostgreSQL cascades level by level, so it nulls
`author_id` in every comment before it deletes the comment. Creating the projects' constraint before
the users' spares it the same work on tasks (8.9 s before, but under other traffic). Both systems get
the same tree.
