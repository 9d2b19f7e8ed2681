# Journal

Each entry records one decision or bug as it stood when it was written: the problem, the options with their numbers, and what failed.
A later entry can supersede an earlier one. The [manual](../README.md#documentation) describes the present, and lists the
[open bugs](../docs/known-issues.md). `scripts/create-journal-index` writes this page.

## Design

- [Release 0.4.0 on 48 machines](design/48-machines.md)
- [Accepted SQL has PostgreSQL's meaning, or is refused](design/accepted-sql.md)
- [Advisory locks](design/advisory-locks.md)
- [An audit under traffic](design/audit-at-scale.md)
- [Repeating an online backfill under a late lock](design/backfill-repetition.md)
- [The timestamps of a backfill's trigger](design/backfill-timestamps.md)
- [A backfill in a block locks its table](design/backfill-under-a-lock.md)
- [Backfill: stale entries, and yielding to clients](design/backfill.md)
- [DDL beside a long backfill](design/background-jobs.md)
- [Pacing background work by the clients' delay](design/background-pacing.md)
- [One scheduler, one kind of window, and admission for large cascades](design/background-scheduler.md)
- [One window for all peers](design/background-window.md)
- [Checking and measuring backups](design/backup-checks.md)
- [The clocks of a backup](design/backup-clocks.md)
- [Who may change a backup](design/backup-ownership.md)
- [Barriers that commits do not wait for](design/barrier-arbiters.md)
- [The baseline](design/baseline.md)
- [Batched inserts of AFTER triggers](design/batched-audit-inserts.md)
- [Batched steps](design/batched-steps.md)
- [The load generator and its model](design/benchmark-generator.md)
- [Checking a transaction block at its commit](design/block-history.md)
- [Updates of a hot row in transaction blocks](design/block-patches.md)
- [COPY with foreign keys](design/bulk-load.md)
- [A delete is acknowledged when its cascade is complete](design/cascade-completion.md)
- [Congestion collapse in a giant cascade](design/cascade-congestion.md)
- [Schema changes beside running cascades](design/cascade-drain.md)
- [What a cascaded row costs, and who waits for it](design/cascade-throughput.md)
- [Lookups in the system catalog](design/catalog-lookups.md)
- [Catch-up and repair under load](design/catch-up.md)
- [The change log, and backup on top of it](design/change-log.md)
- [Moving socket writes and memtable inserts off the event loops](design/client-sender.md)
- [Forming a cluster and delivering its image](design/cluster-formation.md)
- [Cascades on cold data, and with many index entries](design/cold-cascades.md)
- [What workers do after a restart of all nodes](design/cold-restart.md)
- [Cascades within one partition](design/colocated-cascades.md)
- [Stored comments](design/comments.md)
- [The memory of a commit is admitted at its leader](design/commit-memory.md)
- [Fewer messages for a commit](design/commit-messages.md)
- [Partial and expression indexes](design/computed-indexes.md)
- [Rounds under a row lock](design/contended-transactions.md)
- [Costs and statistics](design/cost-model.md)
- [What the fixes since 0.4.0 cost](design/cost-of-the-bug-fixes.md)
- [What the restart rule, the accounts and the restructuring cost the mix](design/cost-of-the-restructuring.md)
- [Pending deferred checks run before DDL](design/deferred-checks-before-ddl.md)
- [Fewer serial rounds in deletes](design/delete-rounds.md)
- [Design review](design/design-review.md)
- [Detached tombstones](design/detached-tombstones.md)
- [Showing an operator what is slow](design/diagnosis.md)
- [Excusing differences from PostgreSQL](design/differential-testing.md)
- [Direct links, and pacing above a fixed tolerance](design/direct-links.md)
- [Reading table files without RocksDB](design/direct-table-reads.md)
- [Reads from the disk](design/disk-reads.md)
- [Disk reservations](design/disk-reservations.md)
- [Dumping a cluster during a cascade](design/dump.md)
- [Figures of releases 0.1.0 to 0.4.0](design/earlier-release-figures.md)
- [Confirming reads by echoes](design/echoes.md)
- [Enums](design/enums.md)
- [Exclusion constraints with `=`](design/exclusion-constraints.md)
- [Expressions: binding, evaluation and agreement with PostgreSQL](design/expressions.md)
- [Operations performance in release 0.1.0](design/first-release-operations.md)
- [Performance in release 0.1.0](design/first-release-performance.md)
- [Scale in release 0.1.0](design/first-release-scale.md)
- [Statements beside PostgreSQL in release 0.1.0](design/first-release-statements.md)
- [Format versions](design/format-versions.md)
- [Running frameworks unmodified](design/frameworks.md)
- [Nearly full disks](design/full-disks.md)
- [Functions, triggers and DO](design/functions-and-triggers.md)
- [Constraint checks as commit conditions](design/gateway-checks.md)
- [Gateways: SQL nodes without a store](design/gateways.md)
- [Gray failures](design/gray-failures.md)
- [Collections that grow with client input or with time](design/growing-collections.md)
- [Plans for optional filters, and orders below groups and subqueries](design/guarded-plans.md)
- [A handler's exception is not a network fault](design/handler-failures.md)
- [TLS handshake storms](design/handshake-storms.md)
- [One health signal](design/health-signal.md)
- [A node with high latency leads nothing](design/high-latency.md)
- [Where a request waits on 48 machines](design/hop-latency.md)
- [A cascade of 500,000 rows inside its transaction](design/huge-transactions.md)
- [What an import checks before its irreversible step](design/import-cutover-checks.md)
- [Comparing row locks with PostgreSQL](design/interleaving-test.md)
- [Why a join copied 29 MB/s](design/join-rate.md)
- [Large and slow commits](design/large-commits.md)
- [Data several times a node's memory](design/large-data.md)
- [Stalls while leaders change](design/leader-changes.md)
- [Leaders near a majority](design/leader-distance.md)
- [Confirming leadership for reads](design/leadership-confirmation.md)
- [Importing a live PostgreSQL](design/live-import.md)
- [Leaderships by load](design/load-balancing.md)
- [A logical plan](design/logical-plan.md)
- [Long expression evaluations](design/long-evaluations.md)
- [Long joins and sums in a large cluster](design/long-joins.md)
- [Long reads yield to short statements](design/long-read-isolation.md)
- [Reads of all partitions without work for each](design/loop-scans.md)
- [A table that has lost a schema change is refused, not repaired](design/lost-schema-changes-are-refused.md)
- [A tree of memory accounts, and a governor of the real heap](design/memory-accounts.md)
- [Checks of the memory and disk limits](design/memory-and-disk-checks.md)
- [One memory budget for each node](design/memory-budget.md)
- [The memory tier](design/memory-tier.md)
- [The bounds of fewer hops and messages, on 48 and 192 machines](design/message-bounds.md)
- [One allowlist decides what a migration locks](design/migration-allowlist.md)
- [What the migration interleaving test finds in release 0.2.0](design/migration-interleaving-test.md)
- [One online backfill, and a table lock for everything else](design/migration-table-locks.md)
- [Where the traffic mix spends its CPU](design/mix-cpu.md)
- [What an operator can see](design/monitoring.md)
- [Databases and schemas](design/namespaces.md)
- [A node in 512 MB](design/node-memory.md)
- [Gates for one release only](design/one-release-of-gates.md)
- [Rewrites that accept writes](design/online-rewrites.md)
- [Measuring moves, schema changes and failover](design/operations-measurement.md)
- [Ordered indexes](design/ordered-indexes.md)
- [Ordered rows and nested statements](design/ordered-rows-and-nested-statements.md)
- [Outdated routes and suspended forwarding](design/outdated-routes.md)
- [Witnesses and an overlay on 48 nodes](design/overlay.md)
- [Refusing statements under overload](design/overload.md)
- [A pacing controller, and connections that are shared only under congestion](design/pacing-controller.md)
- [Fewer packets on 48 nodes](design/packets.md)
- [One interface for a partition's commits](design/partition-commit-interface.md)
- [Replicate effects, and keep transaction state out of RocksDB](design/partition-effects.md)
- [TLS between nodes](design/peer-tls.md)
- [Placement: a limit for each node, and no repair of a silent zone](design/placement-limits.md)
- [Placement: copysets that are recovered, not stored](design/placement.md)
- [Rechecks whose result depends on PostgreSQL's plan](design/plan-dependent-rechecks.md)
- [Runs beside PostgreSQL](design/postgres-comparison.md)
- [Checking each promise against recorded clients](design/promise-check.md)
- [Public schemas](design/public-schemas.md)
- [Query rewrites](design/query-rewrites.md)
- [One queue for triggers and foreign keys](design/queue-of-trigger-events.md)
- [Raft without heartbeats](design/raft-quiescence.md)
- [Random writes, with and without shortcuts](design/random-writes.md)
- [Barriers on key ranges](design/range-barriers.md)
- [The read path](design/read-path.md)
- [Rounds of reads and lists](design/read-rounds.md)
- [Recorded histories](design/recorded-histories.md)
- [Reference ids from column stamps; the reverse index as an ordinary index](design/reference-ids.md)
- [The round trips of a refused delete](design/refused-deletes.md)
- [Checks of release 0.4.0](design/release-0.4.0-checks.md)
- [Checkpoints, snapshots and restored disks](design/replica-recovery.md)
- [Replication slots on the change log](design/replication-slots.md)
- [What a request of the mix costs, and what does not lower it](design/request-cost.md)
- [A store that cannot prove that it is current does not vote](design/restart-rule.md)
- [Restarts under load](design/restart-under-load.md)
- [Telling a restore from a restart](design/restore-detection.md)
- [A leader retains a state before it discards versions](design/retained-states.md)
- [A rolling upgrade spans one release](design/retiring-old-versions.md)
- [Roles](design/roles.md)
- [Finding leaders, and queueing for contended rows](design/routing-and-contention.md)
- [`ReadRetries` and `ROW_LOCKED`](design/row-locks-in-read-retries.md)
- [Row locks](design/row-locks.md)
- [Inserts through a saturated node](design/saturated-nodes.md)
- [What broke between 8 and 1,000 nodes](design/scale.md)
- [Schema changes: one table of phases, one round per version](design/schema-rollout.md)
- [Text search and GIN indexes](design/search.md)
- [Sequences](design/sequences.md)
- [Barriers that snapshots share](design/shared-barriers.md)
- [The simulated runtime](design/simulated-runtime.md)
- [The whole-cluster simulation](design/simulation.md)
- [The small features that stopped applications](design/small-application-features.md)
- [Snapshots as files](design/snapshot-files.md)
- [Snapshots across a leadership transfer](design/snapshot-handover.md)
- [Spilling to disk](design/spilling.md)
- [The planner and executor](design/sql-executor.md)
- [Arrays, JSON, enums, indexes, WITH, cursors and COPY beside PostgreSQL](design/sql-feature-timings.md)
- [The SQL parser](design/sql-parser.md)
- [Transactional DDL without table locks](design/staged-ddl.md)
- [The parts of a statement attempt](design/statement-attempt-parts.md)
- [Wrong results that 100,000 seeds did not find](design/statement-audit.md)
- [What the simulator's clients write](design/statement-generator.md)
- [The path of a statement through its gateway](design/statement-path.md)
- [RocksDB under several event loops](design/storage.md)
- [One list of stored expressions](design/stored-texts.md)
- [A stream order that keeps foreign keys valid](design/stream-foreign-key-order.md)
- [Row events instead of a net effect](design/stream-row-events.md)
- [A stream's wait for a cascade has no limit](design/stream-waits-without-limits.md)
- [Privileges on single tables](design/table-privileges.md)
- [Table rewrites](design/table-rewrites.md)
- [Why the sustained rate is below the saturated one](design/tail-latency.md)
- [Thread placement and the young generation](design/thread-placement.md)
- [TLS by default](design/tls-by-default.md)
- [Transport and event loops](design/transport.md)
- [Small trees in one commit](design/tree-deletes.md)
- [Enums and domains in any schema](design/types-in-schemas.md)
- [The pace and cost of an undo](design/undo-pacing.md)
- [What a delete records about references and its own writes](design/undo-records.md)
- [Undoing a delete](design/undo.md)
- [Three drafts that failed their first merge](design/unmerged-drafts.md)
- [Differences in what PostgreSQL leaves unspecified](design/unspecified-sequence-values.md)
- [Views, generated columns and domains](design/views.md)
- [The cost of a replicated entry](design/wal-group-commit.md)
- [The compiler's warm-up](design/warm-up.md)
- [One exact count and one weighted permit admit a large delete](design/weighted-cascade-permits.md)
- [Where the time goes on 48 machines](design/where-the-time-goes.md)
- [Transactions with thousands of participants](design/wide-transactions.md)
- [The wire protocol](design/wire-protocol.md)
- [The cost of a write](design/write-path.md)
- [Bulk work that stalled every event loop](design/write-stalls.md)
- [What multiplies the delay of a zone's loss](design/zone-loss-collapse.md)
- [Why a zone's loss stalled 48 machines](design/zone-loss.md)

## Bugs

- [An abandoned column lost its values, and the next column showed them](bugs/abandoned-column-left-its-values-to-the-next.md)
- [A subquery that stopped early kept its reservations](bugs/abandoned-frames-kept-their-memory.md)
- [An abandoned snapshot delayed a decommission for over 60 s](bugs/abandoned-pin-delayed-decommission.md)
- [An abort on a restored cluster left the source's slot without a warning](bugs/abort-after-a-restore-left-the-slot-silently.md)
- [Accepted values broke a dump or its restore](bugs/accepted-values-break-dumps.md)
- [The order of a row's actions depended on its parents' hash](bugs/action-order-depended-on-the-parents-hash.md)
- [An action overwrote a reference that had been given to another parent](bugs/action-overwrites-reassigned-reference.md)
- [A referential action was validated before its BEFORE triggers](bugs/action-was-validated-before-its-triggers.md)
- [An added index or column failed a locking portal](bugs/added-index-failed-a-locking-portal.md)
- [An additive block saw a write that its earlier statement had missed](bugs/additive-block-sees-part-of-a-write.md)
- [An address swap removed an intact node](bugs/address-swap-removed-intact-node.md)
- [Admission did not count narrow and deep cascades](bugs/admission-missed-narrow-deep-cascades.md)
- [An adopted catalog lacked its backfill](bugs/adopted-catalog-lacked-its-backfill.md)
- [A deadlock of advisory locks never ended](bugs/advisory-deadlock-never-ended.md)
- [A deadlock of an advisory lock with DDL was not detected](bugs/advisory-deadlock-with-ddl.md)
- [A query with an advisory lock call always gave 40001](bugs/advisory-lock-query-always-failed.md)
- [One query took its advisory locks out of order](bugs/advisory-locks-taken-out-of-order.md)
- [An AFTER trigger followed the foreign keys despite its name](bugs/after-trigger-followed-foreign-keys-despite-its-name.md)
- [After the alias `case`, the rest of a query string was dropped](bugs/alias-case-dropped-statements.md)
- [ANALYZE without a table failed while an import followed](bugs/analyze-failed-while-an-import-followed.md)
- [Samples of inserts read the same ancestors repeatedly](bugs/ancestor-samples-repeated-their-reads.md)
- [Concurrent ancestor walks exhausted the heap](bugs/ancestor-walks-exhausted-the-heap.md)
- [A subscriber without deletes saw two cascades out of order](bugs/archive-saw-two-cascades-out-of-order.md)
- [Archiving large transactions exhausted the heap](bugs/archiving-large-entries-exhausted-heap.md)
- [`ANY` and `ALL` failed on a date after the last timestamp](bugs/array-comparison-overflowed-on-late-dates.md)
- [The audit compared replicas at two log indexes](bugs/audit-compared-two-log-indexes.md)
- [An autocommit statement with a trigger failed in a deadlock](bugs/autocommit-statement-with-trigger-deadlocked.md)
- [An insert kept a placeholder default that its migration had dropped](bugs/backfill-left-dropped-default.md)
- [A block that copied a child table and dropped it lost an insert](bugs/backfill-source-dropped-with-insert.md)
- [Nothing warned while a gap awaited its base](bugs/backup-gap-had-no-warning.md)
- [An incomplete base replaced its intact predecessor](bugs/backup-incomplete-base-replaced-intact-one.md)
- [A missing mount left a range that did not restore](bugs/backup-manifest-below-mount-point.md)
- [`backup start` cut a longer retention to seven days](bugs/backup-start-reset-retention.md)
- [`backup stop` after a gap omitted the writes since](bugs/backup-stop-after-gap-lost-writes.md)
- [`backup stop` succeeded without the latest writes](bugs/backup-stop-timeout-lost-writes.md)
- [A batch of audit rows reported a later row's violation](bugs/batch-reported-a-later-rows-violation.md)
- [A copy in batches failed beside an update](bugs/batched-copy-fails-beside-update.md)
- [A batched INSERT ignored the settings of its trigger function](bugs/batched-insert-ignored-function-settings.md)
- [Pipelined INSERTs shared one `statement_timestamp()`](bugs/batched-inserts-share-a-statement-time.md)
- [Batched cascade steps trailed a series of schema changes](bugs/batched-steps-trail-a-series-of-schema-changes.md)
- [Steps, rewrites, drops and locks did not count their keys](bugs/batches-did-not-count-long-keys.md)
- [The parameters of one Bind ended a node](bugs/bind-parameters-exhausted-the-heap.md)
- [A block with DDL acknowledged an unfinished cascade without a notice](bugs/block-acknowledges-unfinished-cascade.md)
- [A block and a background index build waited for each other](bugs/block-deadlocked-with-background-job.md)
- [Validating a foreign key to wide rows gave 54000 in a block](bugs/block-validation-holds-wide-parents.md)
- [A block was streamed under its last catalog](bugs/block-was-streamed-under-its-last-catalog.md)
- [Moves that could not run blocked all repairs](bugs/blocked-moves-held-slots.md)
- [Each cached plan retained a whole catalog version](bugs/cached-plans-retain-catalogs.md)
- [A node's cached sequence values outlived setval](bugs/cached-values-outlived-setval.md)
- [JDBC's CallableStatement got a false 42883](bugs/callable-statement-fails.md)
- [A cascade refused a generic audit trigger](bugs/cascade-refused-a-generic-audit-trigger.md)
- [A cascade through an incomplete foreign key left orphans](bugs/cascade-through-an-incomplete-key-leaves-orphans.md)
- [A cascade never caught up with a series of schema changes](bugs/cascade-trails-a-series-of-schema-changes.md)
- [The trigger of a nested cascade missed the outer statement's rows](bugs/cascade-trigger-missed-earlier-rows.md)
- [`kindb.cascades` omitted an acknowledged delete](bugs/cascades-view-omitted-acknowledged-delete.md)
- [CASE and NULLIF refused a volatile subject that is compared in several types](bugs/case-refused-a-volatile-subject.md)
- [Catalog columns, role keywords and pipelined utility statements differed from PostgreSQL](bugs/catalog-and-utility-statements-differed.md)
- [Catalog changes invalidated a slot on an empty disk](bugs/catalog-changes-invalidated-a-slot-on-an-empty-disk.md)
- [A returning node filled its disk and halted](bugs/catch-up-filled-the-disk.md)
- [A catch-up left no space for its flush](bugs/catch-up-left-no-space-for-its-flush.md)
- [Ordinary events sent a long chain to steps](bugs/chain-deletes-fell-back-to-steps.md)
- [Chained BETWEEN, LIKE and IN predicates were accepted](bugs/chained-predicates-were-accepted.md)
- [Two kinds of changed index were not rebuilt](bugs/changed-index-forms-missed.md)
- [`char 'abc'` was truncated to one character](bugs/char-literal-truncated.md)
- [An octal "char", a regclass of three parts and the name of a subscript were wrong](bugs/char-regclass-and-column-name.md)
- [A CHECK was enforced in the type that its column had before](bugs/check-evaluated-in-narrower-type.md)
- [`kindb check` failed on wide parent rows](bugs/check-fails-on-wide-parents.md)
- [`kindb.check` ignored `statement_timeout`](bugs/check-ignores-cancellation.md)
- [Kindb check missed a partly NULL reference under MATCH FULL](bugs/check-missed-a-partly-null-reference.md)
- [`kindb check` ended a node that had wide parents under a UNIQUE key](bugs/check-retained-wide-parents.md)
- [The check understated its violations](bugs/check-understated-its-violations.md)
- [A CHECK was validated in UTC](bugs/check-validated-in-utc.md)
- [Rows that checks and actions read were not reserved](bugs/checked-rows-not-reserved.md)
- [A checkpoint with a prepared wide row could not be decoded](bugs/checkpoint-of-a-prepared-wide-row.md)
- [Childless rows counted towards the limit of a delete](bugs/childless-rows-counted-towards-the-delete-limit.md)
- [A cleanup query extended the retention of outcomes](bugs/cleanup-query-extended-the-retention.md)
- [One clock that was ahead erased the retained deletes](bugs/clock-step-erased-retained-deletes.md)
- [A clone deleted a base of the original's backup](bugs/clone-deleted-bases-of-original.md)
- [A clone that started first took over the original's backup](bugs/clone-took-over-the-backup.md)
- [Closing a connection discarded results, and a half-close discarded statements](bugs/close-discards-results-and-statements.md)
- [`kindb cluster start` missed a node during its exec](bugs/cluster-start-missed-a-node-during-its-exec.md)
- [`kindb dump` and `kindb check` hung after their node's machine failed](bugs/commands-hang-after-machine-failure.md)
- [A statement committed after its advisory lock had passed on](bugs/commit-after-losing-an-advisory-lock.md)
- [A block's commit during an outage blocked the readers of healthy partitions](bugs/commit-in-an-outage-blocked-readers.md)
- [A migration's commit failed the open transactions on a table whose default it changed](bugs/commit-lock-failed-open-transactions.md)
- [A timeout during a COMMIT failed the next statement](bugs/commit-timeout-failed-the-next-statement.md)
- [A row lock holder without writes committed under LOCK TABLE](bugs/commit-without-writes-ignored-a-table-lock.md)
- [IN, simple CASE and NULLIF converted all operands to one type](bugs/common-type-for-all-comparisons.md)
- [Sorting by a jsonb column blocked the event loop](bugs/comparisons-blocked-the-event-loop.md)
- [Concurrent deletes of large workspaces exhausted every heap](bugs/concurrent-deletes-exhausted-every-heap.md)
- [Another session's DROP TRIGGER discarded deferred firings](bugs/concurrent-drop-discarded-deferred-firings.md)
- [Large deletes that arrived together were all admitted](bugs/concurrent-large-deletes-were-all-admitted.md)
- [Concurrent bulk inserts exhausted a leader's heap](bugs/concurrent-prepares-exhausted-a-leader.md)
- [A small correlated subquery got 54000, depending on timing](bugs/concurrent-subqueries-exceeded-memory.md)
- [Nested NULLIF, CASE or IN over mixed types blocked an event loop](bugs/copied-operand-blocked-loop.md)
- [A copied store stopped partitions that were shrinking to two replicas](bugs/copied-store-stopped-a-shrinking-partition.md)
- [A power loss after the start on a copied directory lost the store](bugs/copied-store-was-never-synced.md)
- [A copy beside an open delete gave 23503](bugs/copy-beside-a-delete-reports-a-violation.md)
- [A subscriber could apply a joined transaction twice](bugs/copy-check-skipped-a-disconnected-slot.md)
- [A copy that found no row was not checked](bugs/copy-check-skipped-without-writes.md)
- [The incomplete line of a COPY was not reserved](bugs/copy-line-not-reserved.md)
- [One large CopyData message with arrays ended a node](bugs/copy-message-exhausted-the-heap.md)
- [The dump of a line of 34 MB exhausted the heap of a 512 MB node](bugs/copy-of-long-line-exhausted-heap.md)
- [A copied volume under a read-only root did not start](bugs/copy-under-a-read-only-root-did-not-start.md)
- [A COPY with a writing trigger failed after a wait or unrelated DDL](bugs/copy-with-a-trigger-failed-after-a-wait.md)
- [Correlated queries of a large system relation were 7 times slower](bugs/correlated-catalog-queries-recomputed-rows.md)
- [Thousands of correlated subqueries blocked an event loop](bugs/correlated-subqueries-blocked-the-event-loop.md)
- [Some corruption made a node exit at every start](bugs/corruption-taken-for-later-format.md)
- [A failing `credential_process` restarted the metadata leadership](bugs/credential-failure-restarted-metadata-leader.md)
- [After a clock jump, the current LSN covered only five million rows](bugs/current-lsn-lagged-after-many-rows.md)
- [The current LSN preceded an acknowledged commit](bugs/current-lsn-preceded-a-commit.md)
- [A cursor omitted rows after its session's DDL was refused](bugs/cursor-lost-a-refused-batch.md)
- [A cursor saw its transaction's later writes](bugs/cursor-saw-later-writes.md)
- [Custom settings exhausted the heap](bugs/custom-settings-exhaust-heap.md)
- [One cut link kept a node from joining](bugs/cut-link-blocked-admission.md)
- [Dangling keys exhausted the heap of a dump](bugs/dangling-keys-exhaust-dump-heap.md)
- [A date template consumed the digits of an unsupported field](bugs/date-template-consumed-an-unsupported-field.md)
- [DDL after a delete stayed in a deadlock](bugs/ddl-after-delete-stayed-in-deadlock.md)
- [DDL closed its transaction's portals](bugs/ddl-closed-open-portals.md)
- [DDL outside a block ignored lock_timeout](bugs/ddl-ignores-lock-timeout.md)
- [The DDL statements of a block did not yield](bugs/ddl-of-a-block-blocked-the-event-loop.md)
- [A schema change took effect after its advisory lock had passed on](bugs/ddl-outlasts-its-advisory-lock.md)
- [Continuous DDL starved slow reads by key](bugs/ddl-starved-reads-by-key.md)
- [With one slow link, unrelated DDL starved certain snapshots](bugs/ddl-starves-slow-snapshots.md)
- [Debezium could not restart after a cascade](bugs/debezium-could-not-restart-after-a-cascade.md)
- [A decommissioned node exited without draining its clients](bugs/decommission-drops-clients.md)
- [A decommission failed a running dump](bugs/decommission-fails-dump.md)
- [One delete of a deep and wide tree exhausted every heap](bugs/deep-cascade-exhausted-every-heap.md)
- [A default lost its enum when its column became text](bugs/default-lost-its-enum.md)
- [A default selected another field of a function's row](bugs/default-selects-another-field.md)
- [Defaults ran ahead of earlier rows](bugs/defaults-ran-ahead-of-earlier-rows.md)
- [A valid transaction under a deferrable key stopped an import](bugs/deferrable-key-stopped-an-import.md)
- [A deferred duplicate was reported as 40001](bugs/deferred-duplicate-reported-as-40001.md)
- [A deferred UNIQUE check ignored its block's own cascade](bugs/deferred-unique-ignored-the-blocks-cascade.md)
- [A delayed commit took effect after its advisory lock had passed on](bugs/delayed-commit-followed-the-next-lock-holder.md)
- [A delayed DELETE outlasted a change of its table](bugs/delayed-delete-outlasted-a-schema-change.md)
- [A delayed row kept a dangling reference](bugs/delayed-row-kept-a-dangling-reference.md)
- [A delayed setval followed the next holder of its advisory lock](bugs/delayed-setval-follows-the-next-lock-holder.md)
- [A delete below a row that its transaction had inserted was not listed](bugs/delete-below-an-inserted-row-had-no-id.md)
- [A delete during the commit of a migration failed with XX000](bugs/delete-during-commit-internal-error.md)
- [A delete ended another client's snapshot](bugs/delete-ended-a-young-snapshot.md)
- [A delete did not wait for a cascade of release 0.1.0](bugs/delete-ignored-cascade-of-release-0.1.0.md)
- [The limit of a delete refuses sizes that 0.2.0 completed (open)](bugs/delete-limit-refuses-released-sizes.md)
- [A delete was acknowledged before an overlapping cascade, while a key's action changed](bugs/delete-missed-an-overlap-during-an-action-change.md)
- [A delete passed an uncommitted NOT VALID key](bugs/delete-passes-not-valid-key.md)
- [A delete was not listed once the tables of its roots were gone](bugs/delete-without-a-remaining-root-was-not-listed.md)
- [A deleted key was judged by the ON UPDATE action](bugs/deleted-key-judged-by-update-action.md)
- [A dump failed while dangling rows were being deleted](bugs/deleted-orphans-fail-dump.md)
- [Concurrent deletes of rows of 600 kB stopped all nodes](bugs/deletes-of-humongous-rows-exhausted-the-heap.md)
- [A deposed leader reported a lost schema change](bugs/deposed-leader-reported-a-lost-schema-change.md)
- [Describe returned the columns of an older schema](bugs/describe-returned-outdated-columns.md)
- [A cluster from disk copies replaced the backup's later history](bugs/disk-copy-replaced-backup-history.md)
- [`array_agg(DISTINCT ...)` was not sorted](bugs/distinct-aggregate-unsorted.md)
- [DISTINCT over bytea values exhausted the heap](bugs/distinct-bytea-exhausted-the-heap.md)
- [DISTINCT omitted rows at the memory limit](bugs/distinct-dropped-refused-rows.md)
- [Diverged histories shared a term](bugs/diverged-histories-shared-a-term.md)
- [The steps for diverged replicas gave no dump](bugs/divergence-discarded-the-second-history.md)
- [The procedure for diverged replicas could omit the wrong node](bugs/divergence-procedure-omitted-the-wrong-node.md)
- [A DO block used the column types of a stale catalog](bugs/do-block-used-stale-column-types.md)
- [ON CONFLICT DO NOTHING was refused for the size of the rows that it skipped](bugs/do-nothing-held-skipped-rows.md)
- [A domain's CHECK stopped a restore](bugs/domain-check-stopped-a-restore.md)
- [A domain's default called whichever function had the old name](bugs/domain-default-calls-another-function.md)
- [A restore after a return to 0.2.0 lost acknowledged writes](bugs/downgrade-kept-stamp-valid.md)
- [DROP DATABASE dropped a database that was in use](bugs/drop-database-ignores-silent-node.md)
- [The check of a dropped column excluded the replay of fills](bugs/dropped-column-excluded-the-replay.md)
- [A dropped role kept reading on an isolated node](bugs/dropped-role-read-retained-catalog.md)
- [A stream sent rows that followed its role's removal](bugs/dropped-role-streamed-later-writes.md)
- [Dropped sequences stayed in a node's cache](bugs/dropped-sequences-stayed-cached.md)
- [Dump and restore misread their files](bugs/dump-and-restore-misread-their-files.md)
- [A dump did not restore if a domain's default called a function](bugs/dump-defaults-preceded-functions.md)
- [A dump succeeded, but did not restore](bugs/dump-does-not-restore.md)
- [A dump failed while an import followed](bugs/dump-failed-during-import.md)
- [A dump failed if its test of a CHECK raised an error](bugs/dump-failed-on-check-that-raises.md)
- [One failed call ended a dump](bugs/dump-fails-after-one-failed-call.md)
- [During an upgrade, a dump failed while a cascade ran through a NOT VALID key](bugs/dump-fails-during-upgrade.md)
- [Other statements' memory ended a dump](bugs/dump-fails-for-lack-of-memory.md)
- [A database with many columns could not be dumped](bugs/dump-fails-on-many-columns.md)
- [`kindb dump --file` left a partial file, and did not sync its rename](bugs/dump-file-after-interruption.md)
- [A dump failed in a Persian locale](bugs/dump-formats-local-digits.md)
- [A dump kept doomed rows under a NOT VALID key](bugs/dump-keeps-doomed-rows.md)
- [The dump of two kinds of view of 0.4.0 did not restore](bugs/dump-of-a-released-view-did-not-restore.md)
- [A dump omitted the children of lost parents](bugs/dump-omits-children-of-lost-parents.md)
- [A dump omitted live rows of a table with a generated column](bugs/dump-omitted-rows-beside-generated-column.md)
- [A dump cleared references without their timestamp triggers](bugs/dump-omitted-timestamp-triggers.md)
- [A dump through a node of 0.2.0 did not restore](bugs/dump-through-release-3-did-not-restore.md)
- [A dump did not restore if a CHECK depended on the time zone](bugs/dump-with-zoned-check-did-not-restore.md)
- [A dump wrote a CHECK before the relation that it names](bugs/dump-wrote-check-before-its-relation.md)
- [A duplicate of a backfill task left a stale entry](bugs/duplicate-backfill-left-a-stale-entry.md)
- [An early heartbeat blamed a node for the congestion of all links](bugs/early-heartbeat-blamed-a-node-for-congestion.md)
- [An early trigger of a cascaded row found no children](bugs/early-trigger-of-a-cascaded-row-found-no-children.md)
- [An early AFTER trigger that corrected its own row got 23503](bugs/early-trigger-on-its-own-table-gave-false-violation.md)
- [An early trigger turned a missing parent into 40001](bugs/early-trigger-turned-a-violation-into-40001.md)
- [The early AFTER triggers of all rows overtook the later ones](bugs/early-triggers-overtook-later-ones.md)
- [An empty query ended a pipeline without its commit](bugs/empty-query-did-not-commit.md)
- [The end marker failed on overlayfs](bugs/end-marker-failed-on-overlayfs.md)
- [The removal of an index entry overtook its insert](bugs/entry-removal-overtook-its-insert.md)
- [A new enum label failed a locking portal](bugs/enum-label-failed-a-locking-portal.md)
- [Keys with equal hash codes blocked the event loop](bugs/equal-hash-codes-blocked-the-event-loop.md)
- [Expressions that no result needs raised errors](bugs/error-from-unneeded-expression.md)
- [An error's schema field was always `public`](bugs/error-schema-always-public.md)
- [An exchange of unique dates or short strings was refused](bugs/exchange-of-dates-or-short-strings-was-refused.md)
- [An exchange of keys refused rows that reference themselves](bugs/exchange-refused-a-self-reference.md)
- [EXISTS without statistics scanned its table for each row](bugs/exists-without-statistics-scanned-for-each-row.md)
- [A read-only role could explain a write](bugs/explain-needed-no-privilege.md)
- [Equal volatile expressions were merged, and equal subqueries were not matched](bugs/expression-identity.md)
- [Some extreme expressions differ from PostgreSQL 15](bugs/extreme-expressions-differ.md)
- [A failed COMMIT left its block open](bugs/failed-commit-left-its-block-open.md)
- [A failed finish lost the source's later writes](bugs/failed-finish-lost-later-writes.md)
- [One failed save of the image blocked all DDL](bugs/failed-image-save-blocked-all-ddl.md)
- [A failed restore or an aborted import dropped the target's own definitions](bugs/failed-load-dropped-existing-definitions.md)
- [Opening a damaged store deleted its table files](bugs/failed-open-deleted-table-files.md)
- [A failed rebuild left a non-unique search index in use](bugs/failed-rebuild-left-a-search-index-in-use.md)
- [A failed rebuild left a unique search index in use](bugs/failed-rebuild-left-a-unique-index-in-use.md)
- [A failed start created an empty storage directory](bugs/failed-start-created-storage.md)
- [A start without the WAL spoiled the store](bugs/failed-start-spoiled-store.md)
- [A failed statement left a whole row in its idle transaction](bugs/failed-statement-retained-its-row.md)
- [A failed `backup stop` later ended the backup of a half-upgraded cluster](bugs/failed-stop-ended-a-half-upgraded-backup.md)
- [COMMIT gave a false 23503 after the row of a UNIQUE key was replaced](bugs/false-violation-after-unique-key-is-replaced.md)
- [COMMIT gave a false 23503 for a row that the block's own cascade deletes](bugs/false-violation-for-cascaded-row.md)
- [A fill beside a wide added default gets 54000 (open)](bugs/fill-beside-a-wide-added-default.md)
- [A deadlock of a fill and queued DDL is not detected (open)](bugs/fill-deadlocks-with-queued-ddl.md)
- [A fill livelocked with a transaction that waited for its block](bugs/fill-livelocked-with-a-schema-waiter.md)
- [A fill gave a false 22003 after its column was widened](bugs/fill-overflows-the-published-check.md)
- [The replay of fills delays or fails a commit](bugs/fill-replay-delays-or-fails-a-commit.md)
- [The replay of fills ran inside a block](bugs/fill-replay-ran-inside-a-block.md)
- [The replay of fills ran under a later catalog](bugs/fill-replay-ran-under-a-later-catalog.md)
- [A write with the timestamp of a fill batch was lost](bugs/fill-timestamp-hides-concurrent-write.md)
- [A fill waits for its own block's lock on a parent (open)](bugs/fill-waits-for-its-own-parent-lock.md)
- [A fill with a join gave 54000](bugs/fill-with-a-join-exceeds-the-sort-limit.md)
- [currval and row limits worked by batch in three forms](bugs/filters-and-upserts-evaluated-by-batch.md)
- [The first base of a backup could miss a write](bugs/first-base-open-start.md)
- [Losing the first schema change after an upgrade marked every table as incomplete](bugs/first-lost-change-after-an-upgrade-marked-every-table.md)
- [Some large floats were printed with other digits than in PostgreSQL](bugs/float-text-at-a-midpoint.md)
- [Flyway's `clean` failed if the schema had a function](bugs/flyway-clean-fails-with-a-function.md)
- [`backup start --force` succeeded although the backup could not continue](bugs/forced-start-succeeded-without-a-backup.md)
- [The foreign keys of several rows ran at one point between their triggers](bugs/foreign-keys-ran-at-one-point-between-triggers.md)
- [A node deleted files in the `tmp/` of a directory that was not its own](bugs/foreign-temporary-files-deleted.md)
- [A full replica identity lacked a column that its block dropped](bugs/full-identity-lacked-a-column-that-its-block-dropped.md)
- [A FULL JOIN evaluated a volatile condition twice](bugs/full-join-evaluates-a-volatile-condition-twice.md)
- [The only output column of a function had the wrong name](bugs/function-column-has-the-wrong-name.md)
- [A function ignored its lock_timeout](bugs/function-ignored-its-lock-timeout.md)
- [A function in WHERE missed its statement's earlier rows](bugs/function-in-where-missed-earlier-rows.md)
- [A PL/pgSQL loop blocked its event loop](bugs/function-loop-blocked-the-event-loop.md)
- [The analysis missed a function whose name has no letter](bugs/function-name-without-a-letter.md)
- [The plans of functions retained old catalogs](bugs/function-plans-retained-catalogs.md)
- [A function's row skipped the rounding, lengths and domains of its table](bugs/function-row-skipped-its-conversions.md)
- [A function's rows had more values than its query has columns](bugs/function-rows-kept-hidden-columns.md)
- [A function saw the referential actions of its statement's earlier rows](bugs/function-saw-the-actions-of-earlier-rows.md)
- [A function that wrote its statement's table saw the earlier rows' referential actions](bugs/function-that-writes-its-table-saw-early-actions.md)
- [A gateway with a wrong date moved the cluster's hybrid clock](bugs/gateway-clock-moved-the-cluster.md)
- [A generated OID stopped the restore of a dump](bugs/generated-oid-stopped-a-restore.md)
- [The terms of large documents blocked event loops](bugs/gin-terms-blocked-event-loops.md)
- [A role read a table on which it never had a privilege](bugs/grant-applied-to-namesake.md)
- [GRANT and REVOKE counted as altering their table](bugs/grant-counted-as-altering-its-table.md)
- [A GRANT refused a concurrent login](bugs/grant-refused-a-concurrent-login.md)
- [Pipelined inserts did not keep their timeouts](bugs/grouped-inserts-changed-timeouts.md)
- [A pipelined batch held later keys while it waited](bugs/grouped-inserts-held-later-keys.md)
- [Pipelined INSERT ... RETURNING with a row limit leaked its reservation](bugs/grouped-returning-leaks-budget.md)
- [`grouping()` of an enclosing query, aliased whole rows, and MSK](bugs/grouping-and-whole-rows-used-the-wrong-level.md)
- [GROUP BY with a growing maximum did not spill](bugs/growing-aggregates-do-not-spill.md)
- [A node that halted during a flush never exited](bugs/halting-node-never-exited.md)
- [WHEN OTHERS caught the refusal of a SECURITY DEFINER function](bugs/handler-hid-the-definer-refusal.md)
- [A hash collision kept doomed rows in a dump](bugs/hash-collision-hides-orphan.md)
- [The hash join of an UPDATE or DELETE could not spill](bugs/hash-join-cannot-spill-its-target.md)
- [The functions of a held cursor read the session's later state](bugs/held-cursor-function-read-later-settings.md)
- [A cursor WITH HOLD read the time and settings of each FETCH](bugs/held-cursor-read-later-settings.md)
- [Held notices halted the node](bugs/held-notices-halted-the-node.md)
- [A huge commit was applied in one task](bugs/huge-commit-was-applied-in-one-task.md)
- [A huge delete lost its row locks in a pause](bugs/huge-delete-lost-its-locks-in-a-pause.md)
- [A destination that hung blocked the next backup](bugs/hung-destination-blocked-the-next-backup.md)
- [A serial column that becomes an identity no longer owns its old sequence (open)](bugs/identity-disowns-the-serial-sequence.md)
- [An idle connection was ended after a failed COPY](bugs/idle-connection-ended-after-a-failed-copy.md)
- [Idle held cursors made the sorts of other sessions fail (partly open)](bugs/idle-held-cursors-refused-sorts.md)
- [Idle sessions retained the memory of their unnamed statements](bugs/idle-sessions-retained-unnamed-statements.md)
- [Idle transactions retained the rows of their last lock request](bugs/idle-transactions-retained-locked-rows.md)
- [An import's abort failed during an index rebuild](bugs/import-abort-failed-during-an-index-rebuild.md)
- [An import assumed one replica identity for each table](bugs/import-assumed-one-replica-identity.md)
- [An import's batch did not count its index entries](bugs/import-batch-omitted-its-index-entries.md)
- [An import changed the values of generated columns](bugs/import-changed-generated-values.md)
- [An import that filled a disk could not be aborted](bugs/import-could-not-be-aborted-on-a-full-disk.md)
- [An import could not resume after its source was corrected](bugs/import-could-not-resume-after-a-corrected-orphan.md)
- [An import left orphans under a key that had become text](bugs/import-left-orphans-under-converted-keys.md)
- [An import missed that its source was restored](bugs/import-missed-a-restored-source.md)
- [An import missed that its source was reverted with its memory](bugs/import-missed-a-source-reverted-with-its-memory.md)
- [An import orphaned rows under a converted key that was NOT VALID](bugs/import-orphaned-rows-under-a-converted-not-valid-key.md)
- [A large source row ended the importing node](bugs/import-row-larger-than-the-heap.md)
- [An import changed definitions without listing them](bugs/import-schema-check-was-incomplete.md)
- [An import stopped at a reused UNIQUE value](bugs/import-stopped-at-a-reused-unique-value.md)
- [IN ran its subquery again after a lock wait](bugs/in-subquery-ran-again-after-a-wait.md)
- [The size of a transaction omitted its index entries](bugs/index-entries-not-counted.md)
- [The index rebuild after an upgrade failed an import that was copying](bugs/index-rebuild-failed-a-copying-import.md)
- [An index on `updated_at` made a backfill lock its table](bugs/indexed-timestamp-locked-a-backfill.md)
- [The plan of a multi-row INSERT grew with the table's width](bugs/insert-plan-grows-with-table-width.md)
- [A rule of the interleaving comparison assumed an ON UPDATE action](bugs/interleaving-rule-assumed-an-update-action.md)
- [Four kinds of intermediate values could exhaust the heap](bugs/intermediate-values-were-not-reserved.md)
- [Some invalid arguments gave exit status 1](bugs/invalid-arguments-exit-status.md)
- [Invalid forms were accepted, and two edge values differed](bugs/invalid-forms-were-accepted.md)
- [An isolated node accepted a revoked role over HTTP](bugs/isolated-node-accepted-revoked-monitor.md)
- [The limit on a job refused TRUNCATE of a catalog that was within its limit](bugs/job-limit-refuses-truncate.md)
- [A join with IN (subquery) on its key exhausted the heap](bugs/join-key-lists-exhausted-the-heap.md)
- [A join read and locked one row many times](bugs/join-locked-a-row-many-times.md)
- [A DELETE that waited in a joined key lookup deleted inserted rows](bugs/joined-lock-deleted-inserted-rows.md)
- [A node that joined during an adoption exited as removed](bugs/joined-node-exited-during-an-adoption.md)
- [A catch-up within a joined transaction was applied twice](bugs/joined-transaction-repeats-a-catch-up.md)
- [Joins over key lists of wide rows were refused](bugs/joins-over-wide-key-lists-were-refused.md)
- [A waiting lookup by key did not skip a replacement after several schema changes](bugs/key-lookup-forgets-row-after-schema-changes.md)
- [FOR KEY SHARE skipped updated rows after deleted ones](bugs/key-share-probe-skipped-rows.md)
- [An open key swap committed without a new ON UPDATE action](bugs/key-swap-missed-a-new-update-action.md)
- [A key update hid a running cascade from a later delete](bugs/key-update-hides-running-cascade.md)
- [A child's new primary key locked its parent](bugs/key-update-of-a-child-locked-its-parent.md)
- [A kill during a start deleted the restart record](bugs/kill-during-start-deleted-the-restart-record.md)
- [A workspace of 500,000 rows could not be deleted on a real schema](bugs/large-cascade-in-a-transaction-was-refused.md)
- [A large cascade failed a stream at an unrelated rewrite](bugs/large-cascade-joined-unrelated-rewrites.md)
- [A large catalog or schema change ended every node, again at each start](bugs/large-catalog-crash-loop.md)
- [A large commit over a slow link failed](bugs/large-commit-over-a-slow-link.md)
- [Large commits wait for a degraded follower](bugs/large-commits-waited-for-a-degraded-follower.md)
- [A large migration left a gap in a healthy backup](bugs/large-migration-left-backup-gap.md)
- [A transaction through a large node ended the smaller ones](bugs/large-node-exhausts-small-nodes.md)
- [A large partition overflowed a new node](bugs/large-partition-overflowed-a-new-node.md)
- [A large delete in one partition took quadratic time](bugs/large-prepare-took-quadratic-time.md)
- [A large prepared transaction was recovered after 100 s](bugs/large-prepared-transaction-recovered-late.md)
- [A large transaction outlasted the removal of its gateway](bugs/large-transaction-outlasted-its-gateway.md)
- [A large tree below few children got no permit](bugs/large-tree-below-few-children-got-no-permit.md)
- [A write with thousands of ancestors locked them out of key order](bugs/large-write-locked-out-of-key-order.md)
- [A function's late first read of an altered table gave 40001 at every attempt](bugs/late-lock-in-function-always-failed.md)
- [A late copy of a refused lock request left a lock](bugs/late-lock-request-left-a-lock.md)
- [A slow commit got 40003 beside other writes](bugs/late-prepare-was-below-the-watermark.md)
- [One late row slowed a gateway's lists for three seconds](bugs/late-row-suspended-forwarding.md)
- [A migration's lock came after a read that needed it](bugs/late-table-lock-split-transaction.md)
- [Unrelated DDL failed a cursor whose block ran a cascading delete](bugs/later-cascade-failed-a-cursor.md)
- [Later snapshots starved a decommission](bugs/later-snapshots-starved-a-decommission.md)
- [`COMMIT; BEGIN` kept the old transaction's `now()`](bugs/later-transaction-of-a-query-keeps-the-old-time.md)
- [A LATERAL join over key lists of wide rows is refused](bugs/lateral-join-over-wide-key-lists-is-refused.md)
- [A lateral subquery locked rows that nobody read](bugs/lateral-subquery-locked-unread-rows.md)
- [A lateral subquery had effects for unread rows](bugs/lateral-subquery-ran-ahead.md)
- [Lazy pins repeated a slow query until it got 40001](bugs/lazy-pins-repeated-a-slow-query.md)
- [`WHERE id IN (SELECT ... LIMIT n)` scanned the outer table](bugs/limited-subquery-scanned-the-outer-table.md)
- [A lineage collision updated inserted rows](bugs/lineage-collision-updated-inserted-rows.md)
- [`kindb.deletes` decoded a root without a key](bugs/list-of-deletes-decoded-a-root-without-a-key.md)
- [Listing deletes exhausted the heap](bugs/listing-deletes-exhausted-the-heap.md)
- [A literal that is compared twice was parsed only as the first type](bugs/literal-took-first-type.md)
- [A lock holder delayed a cascade by 5 s at each level](bugs/lock-holders-delay-each-cascade-level.md)
- [LOCK TABLE, copy and drop replaced an inserted value with the default](bugs/lock-table-copy-loses-open-insert.md)
- [LOCK TABLE admitted new children, and ignored held row locks](bugs/lock-table-ignored-references-and-row-locks.md)
- [LOCK TABLE gave 25006 in a READ ONLY block](bugs/lock-table-refused-in-a-read-only-block.md)
- [A DELETE that had waited for a migration's row ran under the schema before it](bugs/lock-waiter-ran-under-old-schema.md)
- [Locked rows stalled a SET NULL cascade](bugs/locked-rows-stalled-set-null.md)
- [ORDER BY with LIMIT and FOR UPDATE kept every row](bugs/locking-limit-sorted-all-rows.md)
- [Suspended locking portals held their rows without a reservation](bugs/locking-portal-held-unreserved-rows.md)
- [A locking portal lost its snapshot at unrelated DDL](bugs/locking-portal-lost-its-snapshot.md)
- [A locking portal returned a replaced row version](bugs/locking-portal-returned-a-replaced-version.md)
- [A locking portal returned a row that its transaction had deleted](bugs/locking-portal-returned-own-deleted-row.md)
- [A locking query restarted after a wait](bugs/locking-query-restarts-after-a-wait.md)
- [A locking read returned an outdated row](bugs/locking-read-returns-outdated-row.md)
- [A locking subquery locked rows that its query did not need](bugs/locking-subquery-locked-unneeded-rows.md)
- [A locking subquery read its row outside the statement's snapshot](bugs/locking-subquery-read-outside-the-snapshot.md)
- [The old rows in a log entry exhausted the heaps](bugs/logged-old-rows-exhausted-heaps.md)
- [A long chain misses 60 s from its commit (open)](bugs/long-chain-misses-its-deadline.md)
- [A chain of 100,000 rows took three minutes to delete (partly open)](bugs/long-chain-took-minutes.md)
- [Reads of long key lists starved on a real network](bugs/long-reads-starved-on-a-real-network.md)
- [A role with a long name could not log in](bugs/long-role-name-cannot-log-in.md)
- [A long value in a key condition exhausted the heap](bugs/long-search-keys-exhausted-the-heap.md)
- [Long stale entries put every replica into a crash loop](bugs/long-stale-entries-exhausted-every-replica.md)
- [A lookup of an absent row deadlocked with LOCK TABLE](bugs/lookup-of-absent-row-deadlocks.md)
- [Each range lookup copied the transaction's own rows](bugs/lookups-copied-the-transactions-rows.md)
- [A node with lossy links kept its leaderships for over 5 s](bugs/lossy-node-detected-late.md)
- [Lost row locks hid the table lock that had ended them](bugs/lost-locks-hid-a-table-lock.md)
- [A lost release kept a cascade permit for 60 s](bugs/lost-release-keeps-a-cascade-permit.md)
- [Losing a replacement node stopped partitions for good](bugs/lost-replacement-stopped-partitions.md)
- [A waiter evaluated its subqueries at a new snapshot](bugs/lost-snapshot-changed-a-subquery.md)
- [A lost snapshot failed ordinary waiters](bugs/lost-snapshot-failed-ordinary-waiters.md)
- [A member that knew no current address never reconnected](bugs/members-ignored-join-addresses.md)
- [Closer accounting refused work that 0.2.0 accepted](bugs/memory-accounting-refused-accepted-work.md)
- [A large migration invalidated every slot](bugs/migration-invalidated-slots.md)
- [A missed write copied rows without the new column](bugs/missed-write-copied-rows-without-the-new-column.md)
- [A write that a backfill missed read the rows from before the block](bugs/missed-write-read-the-rows-before-the-block.md)
- [A write that a backfill missed used a replaced view or an older overload](bugs/missed-write-used-a-replaced-view.md)
- [Five more writes beside an online backfill had no serial order](bugs/missed-writes-had-no-serial-order.md)
- [A delete of many rows exhausted the heap of its leader](bugs/multi-row-delete-exhausted-its-leader.md)
- [The narrowing of a sequence failed a running COPY](bugs/narrowing-failed-a-copy.md)
- [Calls in subqueries and joins ran for rows that were never read](bugs/nested-calls-ran-for-unread-rows.md)
- [The constraints of a nested statement saw its caller's referential actions](bugs/nested-constraints-saw-early-actions.md)
- [A nested delete missed its caller's writes of the children](bugs/nested-delete-missed-its-callers-children.md)
- [A record nested in itself halted the node](bugs/nested-record-halted-the-node.md)
- [Nested rows and `ROW(t.*)` used the wrong NULL rule](bugs/nested-row-null-rule.md)
- [The net effect of valid statements had no valid order](bugs/net-effect-had-no-valid-order.md)
- [A new foreign-key action gave a false violation](bugs/new-cascade-gives-a-false-violation.md)
- [A new constraint made a cascade skip a timestamp trigger](bugs/new-constraint-skipped-timestamp-trigger.md)
- [A new foreign key failed a slow DELETE at its commit](bugs/new-foreign-key-failed-a-slow-delete.md)
- [A new leader ignored the narrowing of a sequence](bugs/new-leader-missed-a-narrowing.md)
- [New limits refused definitions of 0.2.0](bugs/new-limits-refused-stored-definitions.md)
- [A child with a new reference followed its parent in a joined transaction](bugs/new-reference-reordered-a-joined-child.md)
- [`nextval` beside a set-returning call leaves no gaps](bugs/nextval-beside-set-returning-call.md)
- [nextval passed the bound of a concurrent narrowing](bugs/nextval-passed-a-narrowed-bound.md)
- [A backup took no base after a clock step](bugs/no-base-after-clock-step.md)
- [DDL that changed nothing left the following copy unchecked](bugs/no-op-alter-skips-copy-check.md)
- [A stopping node waited for a backup destination that hangs](bugs/node-stop-waited-for-the-destination.md)
- [NOT EXISTS scanned its table for each row](bugs/not-exists-scanned-for-each-row.md)
- [During an upgrade, an old node missed rows in an expression index](bugs/old-node-missed-new-index-entries.md)
- [A node that was behind accepted an old password](bugs/old-password-accepted.md)
- [Steady writes failed every attempt of a migration](bugs/online-backfill-failed-every-attempt.md)
- [Open differences from PostgreSQL's regression suite](bugs/open-differences-from-the-regression-suite.md)
- [Open gaps in the order of a row's actions](bugs/open-gaps-in-the-order-of-actions.md)
- [An open insert got another parent when a migration renumbered its parents](bugs/open-insert-misses-a-renumbering.md)
- [A write that was uncommitted at LOCK TABLE escaped the migration](bugs/open-write-passes-lock-table.md)
- [Operators and plans retained large values without a reservation](bugs/operators-retained-unreserved-values.md)
- [Cascade permits did not follow their cascades when a node stopped or failed](bugs/orderly-stop-leaked-cascade-permits.md)
- [Other inserts hid a doomed chain that was growing](bugs/other-inserts-hid-a-doomed-chain.md)
- [Other writes multiplied the size estimate of a delete](bugs/other-writes-multiplied-the-size-estimate.md)
- [A large default of 0.2.0 failed the dump](bugs/oversized-default-failed-the-dump.md)
- [A large default with a cast failed catalog queries](bugs/oversized-default-with-a-cast-failed-catalog-queries.md)
- [Any role could block all DDL, including its own removal](bugs/own-role-change-held-ddl-queue.md)
- [`PacketCountTest` depended on the phase of the estimator's window](bugs/pacing-began-at-a-random-point-of-a-load.md)
- [A function's parameter hid the FROM item of its name](bugs/parameter-hides-a-from-item.md)
- [Parameters were converted by an outdated column type](bugs/parameters-converted-by-an-outdated-type.md)
- [A lone statement with large parameters always got 40001](bugs/parameters-were-counted-twice.md)
- [A counter on a parent table reordered a DELETE's triggers](bugs/parent-counter-reordered-delete-triggers.md)
- [A list showed a deleted row beside later writes](bugs/partial-barrier-ignored-cascade-steps.md)
- [A query missed an insert that was acknowledged before it began](bugs/partial-barrier-ignored-prepared-commits.md)
- [Partial messages of thousands of sessions exhausted the direct memory](bugs/partial-messages-exhaust-direct-memory.md)
- [`PARTITION BY` typed a repeated parameter before `ORDER BY`](bugs/partition-by-typed-a-parameter-first.md)
- [A dump could not read its password from a pipe](bugs/password-pipe-read-twice.md)
- [A paused catch-up blocked a rejoin](bugs/paused-catch-up-blocked-a-rejoin.md)
- [A live client that paused before reading was reset](bugs/paused-client-is-reset.md)
- [A dump failed when the reader of its output paused](bugs/paused-output-fails-dump.md)
- [A peer forgot the new address of a node](bugs/peer-forgot-new-address.md)
- [A CHECK with the time of day, or with a relation's name, stopped a restore](bugs/periodic-check-stopped-a-restore.md)
- [One message of a permitted size ended a 512 MB node](bugs/permitted-message-exhausts-heap.md)
- [`pg_type` lacked `record[]` and `trigger`](bugs/pg-type-lacks-result-types.md)
- [pgjdbc 42.7.15 could not bind an enum or an interval object](bugs/pgjdbc-type-lookup.md)
- [Open snapshots retained old row versions without a bound](bugs/pinned-before-images-exhaust-heap.md)
- [Planning a join with a long list blocked its event loop, and nested joins were refused](bugs/planning-blocks-the-event-loop.md)
- [A bound statement followed a later search_path](bugs/portal-followed-a-later-search-path.md)
- [Portals and cursors have separate namespaces](bugs/portals-and-cursors-are-separate.md)
- [Open blocks retained the parameters of their last statement](bugs/portals-retain-parameters.md)
- [PostgreSQL refused three kinds of dumps](bugs/postgresql-refused-dumped-views.md)
- [A postponed leadership transfer never happened](bugs/postponed-transfer-never-happened.md)
- [Two results of `gen_random_uuid()` predicted the next](bugs/predictable-uuids.md)
- [Prefix `~` took a whole infix expression as its operand](bugs/prefix-operator-precedence.md)
- [Drivers' statement caches and small cursors exhausted the heap](bugs/prepared-statements-exhaust-heap.md)
- [Prepares in transit exhausted a leader's heap](bugs/prepares-in-transit-exhausted-a-leader.md)
- [A delete's probe had no answer once its rows exceeded the cache](bugs/probe-cache-overflows.md)
- [A delete's probe visited a row once for each path to it](bugs/probe-followed-every-path.md)
- [A filter on a sorted, locking subquery lost its columns' types](bugs/pushed-filter-loses-column-types.md)
- [Queue consumers without SKIP LOCKED starved](bugs/queue-consumers-starved.md)
- [Queued messages of hundreds of sessions exhaust the heap](bugs/queued-messages-exhaust-the-heap.md)
- [A range barrier waited for a paused leader](bugs/range-barrier-waited-for-a-paused-leader.md)
- [Rare but valid input was reported as invalid](bugs/rare-input-was-reported-as-invalid.md)
- [Rare forms of SQL gave another result, or an error other than 0A000](bugs/rare-sql-forms.md)
- [After an online backfill, a block deleted the row that it had not copied](bugs/read-after-backfill-saw-missed-transaction.md)
- [An upgrade rebuilt an index with an invalid pattern under ANY](bugs/rebuilt-index-had-an-invalid-array-pattern.md)
- [An upgrade rebuilt an index with a pattern that it refuses](bugs/rebuilt-index-had-an-invalid-pattern.md)
- [A recheck evaluates NOT EXISTS again](bugs/recheck-evaluates-not-exists-again.md)
- [A recheck matched another row of a subquery](bugs/recheck-matched-another-subquery-row.md)
- [A recheck skipped rows under an EXISTS that is no semi-join](bugs/recheck-skipped-rows-without-a-semi-join.md)
- [The recheck of an UPDATE with a join tried only one join row](bugs/recheck-tried-one-join-row.md)
- [A reconnection during a table's copy lost changes](bugs/reconnect-during-a-table-copy-lost-changes.md)
- [A background error from which RocksDB had recovered halted the node later](bugs/recovered-background-error-halts-node.md)
- [A recovery waits for a removed node](bugs/recovery-awaits-a-removed-node.md)
- [Updates of a foreign-key column starved the writes below that row](bugs/reference-updates-starve-ancestor-checks.md)
- [A refused table copy and a failing apply worker blocked each other](bugs/refused-copy-and-apply-worker-blocked-each-other.md)
- [A refused decommission removed a node](bugs/refused-decommission-removes-a-node.md)
- [A refused BEFORE DELETE trigger gave a false violation](bugs/refused-delete-trigger-gave-false-violation.md)
- [A refused Parse kept the previous unnamed statement](bugs/refused-parse-kept-the-unnamed-statement.md)
- [A relation that a regclass constant named could be dropped](bugs/regclass-constant-outlives-its-relation.md)
- [A regclass default did not follow a rename](bugs/regclass-default-missed-a-rename.md)
- [Six short regular expressions exhausted a heap](bugs/regex-cache-exhausted-heap.md)
- [A case-insensitive regular expression blocked an event loop for good](bugs/regex-case-folding-hang.md)
- [Regular expressions matched other text than in PostgreSQL](bugs/regex-greediness.md)
- [A group inside a repeated group halted the node](bugs/regex-scan-left-its-fragment.md)
- [`regexp_replace` stored `?` in place of an emoji](bugs/regex-split-surrogate-pair.md)
- [`regproc` knew no stored function](bugs/regproc-omits-stored-functions.md)
- [A row that was deleted and inserted again lost a copied column](bugs/reinserted-row-loses-copied-column.md)
- [A released advisory lock was held again when its node stopped](bugs/released-advisory-lock-was-held-again.md)
- [A transaction of a stream had both names of a renamed table](bugs/released-delete-kept-its-old-name.md)
- [A dump of 0.4.0 needed an edit to restore](bugs/released-dump-needed-an-edit.md)
- [An index of 0.4.0 lost the entries of negative OIDs](bugs/released-index-lost-entries-of-negative-oids.md)
- [A reload of an updated row deadlocked with a backfill](bugs/reload-deadlocked-with-a-backfill.md)
- [A block removed a parent that only its buffer had, and committed an orphan](bugs/removal-of-buffered-parent-leaves-orphan.md)
- [A removed node opened its old replicas under a new id](bugs/removed-node-reused-its-replicas.md)
- [A repair filled the remaining disks](bugs/repair-filled-the-disks.md)
- [A repair in two sets of partitions omitted rows](bugs/repair-ran-in-two-sets.md)
- [A copy after LOCK TABLE read a snapshot from before the lock](bugs/repeatable-read-copy-after-lock-loses-rows.md)
- [REPEATABLE READ forgot a conflict after 5 s](bugs/repeatable-read-forgets-conflict.md)
- [A repeated backfill followed its block's later statements](bugs/repeated-backfill-followed-later-statements.md)
- [A repeated backfill ignored a validation that was rolled back](bugs/repeated-backfill-ignored-a-rolled-back-validation.md)
- [A repeated init gave the cluster two ids](bugs/repeated-init-splits-the-cluster-id.md)
- [A repeated parameter took another type than in PostgreSQL](bugs/repeated-parameter-took-another-type.md)
- [A repeated ROLLBACK TO reversed nothing, and later writes vanished](bugs/repeated-rollback-to-loses-writes.md)
- [A repeated undo never restored the references that restored rows lacked](bugs/repeated-undo-left-references-null.md)
- [Repeated updates of one row exceed the limit of a transaction (open)](bugs/repeated-updates-of-one-row-exceed-the-limit.md)
- [A waiter that ran again acted on the rows that the holder had inserted](bugs/repeated-waiter-acts-on-inserted-rows.md)
- [A repeated waiter lost its snapshot at a row's new key](bugs/repeated-waiter-lost-a-moved-row.md)
- [A migration that replaced a trigger's function left stale and NULL values](bugs/replaced-function-kept-block-additive.md)
- [Replacing a deferred foreign key as NOT VALID discarded its pending checks](bugs/replaced-key-discards-deferred-checks.md)
- [Replacing a foreign key gave a false 23503 under deletes](bugs/replaced-key-reports-false-violation.md)
- [Changing a serial column to an identity issued ids twice](bugs/replaced-sequence-repeats-ids.md)
- [A replacement node got no replica while nodes were too few](bugs/replacement-node-got-no-replicas.md)
- [Resident memory kept growing](bugs/resident-memory-kept-growing.md)
- [A restart discarded a diverged history](bugs/restart-discarded-a-diverged-history.md)
- [TRUNCATE ... RESTART IDENTITY removed the grants on its sequences](bugs/restart-identity-dropped-grants.md)
- [A restart inside a joined transaction lost changes](bugs/restart-inside-a-joined-transaction-lost-changes.md)
- [A restart left the retained log on the disk](bugs/restart-left-the-retained-wal.md)
- [Each restart renewed the overdraft of a full disk](bugs/restart-renewed-the-overdraft.md)
- [A restarted cluster needed 150 s for its backlog](bugs/restarted-cluster-filled-its-caches-slowly.md)
- [A restore after a clock step omitted writes](bugs/restore-after-clock-step-omitted-writes.md)
- [A restore changed an outdated default that calls nextval](bugs/restore-changed-a-default-with-nextval.md)
- [A 40001 hid unsupported definitions from the restore's check](bugs/restore-check-ignored-serialization-failure.md)
- [`kindb restore` loaded rows before it refused an unsupported statement](bugs/restore-check-skipped-statements.md)
- [`kindb restore` reported 100 rows and left the table empty](bugs/restore-copied-outside-the-block.md)
- [`kindb restore` dropped every table, and then refused a type](bugs/restore-dropped-tables-before-refusal.md)
- [A restore fired the triggers of existing tables](bugs/restore-fired-existing-triggers.md)
- [`kindb restore` loaded rows without a computed setting](bugs/restore-misclassified-statements.md)
- [`kindb restore` exited with 0 after its COMMIT had failed](bugs/restore-repeated-failed-commit.md)
- [`kindb restore` ran the statement after a SET five times](bugs/restore-repeated-statement-after-set.md)
- [A restore loaded orphans past a NOT VALID foreign key](bugs/restore-skipped-not-valid-constraints.md)
- [`kindb restore` turned some emoji into `??`](bugs/restore-split-surrogate-pairs.md)
- [A restore stopped at an index that the upgrade could not rebuild](bugs/restore-stopped-at-outdated-index.md)
- [A restore through a node of 0.4.0 fired triggers](bugs/restore-through-an-old-node-fired-triggers.md)
- [A restore omitted writes after a restart, and a backup held a password](bugs/restore-time-after-restart.md)
- [A dump with only primary keys was restored without the lock](bugs/restore-without-secondary-keys-had-no-lock.md)
- [A restored sole voter served alone](bugs/restored-sole-voter-served-alone.md)
- [DDL just after a snapshot defeated `retain_catalog`](bugs/retained-catalog-pinned-late.md)
- [The log for an absent node used up the descriptors](bugs/retained-wal-exhausted-descriptors.md)
- [A retry saw the lastval() of its abandoned attempt](bugs/retry-saw-its-abandoned-attempt.md)
- [Returned stores never found each other](bugs/returned-stores-never-found-each-other.md)
- [Under LATIN1, a write answered 22P05 and had committed](bugs/returning-failed-after-its-commit.md)
- [A RETURNING list failed after its commit](bugs/returning-failed-after-the-commit.md)
- [Putting discarded stores back destroyed partitions](bugs/returning-stores-destroyed-partitions.md)
- [A reused key preceded the children of its former row](bugs/reused-key-preceded-the-children-of-its-row.md)
- [A revoked role read system relations](bugs/revoked-role-read-system-relations.md)
- [A rewrite deleted its source before any image was saved](bugs/rewrite-deleted-its-source-before-any-image-was-saved.md)
- [A rewrite in a block discarded deferred checks](bugs/rewrite-drops-deferred-checks.md)
- [ROLLBACK TO closed a portal that was bound before its savepoint](bugs/rollback-closed-an-older-portal.md)
- [Some rollbacks passed as a restart](bugs/rollback-passes-as-restart.md)
- [ROLLBACK TO restored a delete under a foreign key that was added since](bugs/rollback-restores-writes-past-a-migration.md)
- [ROLLBACK TO ignored cancel requests](bugs/rollback-to-ignores-cancel.md)
- [After ROLLBACK TO, a cursor returned rows that its block had deleted](bugs/rollback-undid-a-cursors-cascade.md)
- [A rolled-back gateway reported its predecessor's commits as resolved](bugs/rolled-back-gateway-resolved-earlier-commits.md)
- [An Execute with a row limit locked every row](bugs/row-limit-locked-every-row.md)
- [An Execute with a row limit ran `nextval` and `set_config` for later rows](bugs/row-limit-made-calls-for-later-rows.md)
- [A row limit skips the calls below DISTINCT (open)](bugs/row-limit-skipped-calls-below-distinct.md)
- [An Execute with a row limit took the advisory locks of unsent rows](bugs/row-limit-took-all-advisory-locks.md)
- [A row was still locked after an acknowledged ROLLBACK](bugs/row-locked-after-rollback.md)
- [The row locks of several gateways exhausted one leader](bugs/row-locks-exhausted-a-leader.md)
- [A dump with a function that returns another schema's table could not be restored](bugs/row-type-lost-its-schema.md)
- [A client that had seen a block's row cascaded through the key that it dropped](bugs/rows-visible-before-dropped-key.md)
- [A running COPY passed LOCK TABLE](bugs/running-copy-passes-lock-table.md)
- [A scalar subquery with `*`, UNION or VALUES lost its column's name](bugs/scalar-subquery-has-the-wrong-name.md)
- [`public.tasks.id` could mean a WITH item or an alias](bugs/schema-qualified-name-means-an-inner-item.md)
- [A CHECK with text search or an interval's text stopped a restore](bugs/search-check-stopped-a-restore.md)
- [A name in `search_path` missed its schema, and statements hit the next one](bugs/search-path-name-not-normalized.md)
- [A key of type tsquery disagreed with `=`](bugs/search-query-key-disagreed-with-equality.md)
- [A second referential action overwrote the first one's trigger](bugs/second-action-overwrote-first-trigger.md)
- [A second foreign key beside a deferred one was ignored](bugs/second-foreign-key-ignored.md)
- [A node in the C locale accepted wrong secrets](bugs/secret-decoded-in-c-locale.md)
- [SECURITY DEFINER was accepted and ignored](bugs/security-definer-was-ignored.md)
- [SELECT INTO ran beyond its first row](bugs/select-into-ran-beyond-its-row.md)
- [A self-assignment excludes the replay of fills (open)](bugs/self-assignment-excludes-the-replay.md)
- [A semi-join resolved the ties of DISTINCT ON in two ways](bugs/semi-join-resolves-ties-twice.md)
- [Sequence functions read an oid as a name](bugs/sequence-call-read-an-oid-as-a-name.md)
- [Sequence calls were not made in the order of the rows](bugs/sequence-calls-out-of-row-order.md)
- [Inserts drew other sequence values than in PostgreSQL](bugs/sequence-values-differed-in-inserts.md)
- [A CHECK with the user or a setting stopped the restore of a dump of 0.4.0](bugs/session-check-stopped-a-released-dump.md)
- [Session commands misjudged their transaction block](bugs/session-commands-misjudged-their-block.md)
- [Prepared statements, settings and row limits differed from PostgreSQL](bugs/session-state-differed-from-postgresql.md)
- [A function's SET clause applied outside its call](bugs/set-clause-outlasted-its-function.md)
- [`set_config(name, NULL, false)` kept the previous value](bugs/set-config-null-kept-value.md)
- [A SET inside a function with a SET clause was hidden until the commit](bugs/set-in-function-was-reverted.md)
- [SET NULL and undo computed the terms of documents on the event loop](bugs/set-null-and-undo-computed-terms-on-the-loop.md)
- [SET NULL did not count the defaults of added columns](bugs/set-null-did-not-count-added-defaults.md)
- [SET NULL in a block was subject to the row limit](bugs/set-null-in-a-block-had-the-row-limit.md)
- [SET NULL ran one transaction for each row](bugs/set-null-ran-a-transaction-per-row.md)
- [SET NULL skipped a CHECK that reads the time or a setting](bugs/set-null-skipped-a-mutable-check.md)
- [SET NULL transactions of small rows exhausted the heap](bugs/set-null-transactions-exhausted-the-heap.md)
- [A SET NULL that violates a constraint depended on the isolation level](bugs/set-null-violations-differ.md)
- [SET NULL steps waited behind the reads of clients](bugs/set-null-waited-behind-reads.md)
- [Setting names, schema elements and "char" escapes differed from PostgreSQL](bugs/setting-names-schema-elements-and-char-escapes.md)
- [Two settings had wrong values after a reset or a rollback](bugs/settings-after-reset-and-rollback.md)
- [setval ran twice during unrelated DDL](bugs/setval-ran-twice.md)
- [setval took effect under an unconfirmed catalog](bugs/setval-under-an-unconfirmed-catalog.md)
- [A few concurrent snapshots filled their memory class](bugs/shared-before-images-counted-for-each-pin.md)
- [Rows that shared a large value blocked the event loop](bugs/shared-values-blocked-the-event-loop.md)
- [The size of a transaction omitted its decoded values](bugs/short-fields-not-counted.md)
- [A revoked role terminated a session](bugs/signal-checked-under-an-unconfirmed-catalog.md)
- [SIGTERM left advisory locks held](bugs/sigterm-left-advisory-locks-held.md)
- [A silent gateway's large commit failed other clients' reads](bugs/silent-gateway-kept-a-large-commits-locks.md)
- [A window, a wide result row and JSON exponents each stopped a node](bugs/single-query-stops-node.md)
- [Six safeguards had no test that was shown to need them](bugs/six-mutations-without-a-test.md)
- [The size estimate of a small delete waited for unavailable partitions](bugs/size-estimate-waited-for-an-outage.md)
- [The size estimates of one delete exhausted every heap](bugs/size-estimates-exhausted-every-heap.md)
- [SKIP LOCKED returned a row that its statement could not see](bugs/skip-locked-returned-a-later-row.md)
- [SKIP LOCKED returned rows twice under a random order](bugs/skip-locked-returned-rows-twice.md)
- [A slot's backlog exhausted the heaps during an upgrade](bugs/slot-backlog-exhausted-heaps-during-an-upgrade.md)
- [Reading a slot's backlog exhausted the heaps](bugs/slot-backlog-exhausted-heaps.md)
- [A slot buffered a large transaction of each partition](bugs/slot-buffered-a-large-transaction-of-each-partition.md)
- [A slot could be invalidated far below the stated limit](bugs/slot-invalidated-below-its-limit.md)
- [A backfill at its minimum pace might never finish](bugs/slow-backfill-never-finishes.md)
- [A block of hundreds of DDL statements left a gap in a slow backup](bugs/slow-backup-had-a-gap-after-a-large-block.md)
- [Readers of a slow node stalled everyone's commits](bugs/slow-barriers-stalled-all-commits.md)
- [A slow body never confirmed its catalog version](bugs/slow-body-never-confirmed-its-catalog.md)
- [A slow commit never got its cascade permit](bugs/slow-commit-never-got-its-permit.md)
- [With slow disks, a connected majority elected no leader](bugs/slow-disks-prevented-elections.md)
- [Slow lists pinned every partition, and so slowed all others](bugs/slow-lists-pinned-every-partition.md)
- [A node with slow reads could not pass groups to slightly slow peers](bugs/slow-reads-kept-their-leaderships.md)
- [Five small differences of casts, definitions and grouping](bugs/small-differences-of-casts-and-definitions.md)
- [Small differences of functions](bugs/small-differences-of-functions.md)
- [Three small differences of text search](bugs/small-differences-of-text-search.md)
- [A small node refused bulk inserts that it had run safely](bugs/small-node-refuses-indexed-inserts.md)
- [Five small refusals of expressions and portals](bugs/small-refusals-of-expressions-and-portals.md)
- [The state of thousands of small sessions exhausts the heap](bugs/small-sessions-exhaust-the-heap.md)
- [Snapshots stalled all writes while one node was slow or one partition unavailable](bugs/snapshot-barriers-stall-writes.md)
- [Under clock skew, a snapshot contained writes that began after it](bugs/snapshot-contains-later-writes.md)
- [A sort key did not match an item that qualified its columns differently](bugs/sort-key-of-another-spelling.md)
- [Upserts with sorted keys deadlocked](bugs/sorted-upserts-deadlocked.md)
- [The source rows of a partly lost rewrite were unreadable](bugs/source-rows-of-a-lost-rewrite-are-unreadable.md)
- [Calls of a recursive STABLE function exhausted the heap](bugs/stable-function-calls-exhausted-the-heap.md)
- [A migration that read its table through a STABLE function lost an update](bugs/stable-function-skipped-migration-lock.md)
- [A STABLE trigger of an action's row saw the deleted parent](bugs/stable-trigger-of-an-action-saw-the-deleted-parent.md)
- [A stack overflow in an expression halted its node, and in a CHECK all nodes](bugs/stack-overflow-halted-nodes.md)
- [A stale index entry refused a swap](bugs/stale-entry-refused-a-swap.md)
- [A stalled cascade retained its polls](bugs/stalled-cascade-retained-its-polls.md)
- [Stalled cascades made unrelated deletes fail](bugs/stalled-roots-refused-unrelated-deletes.md)
- [Starting a copy of a node cut off the original](bugs/started-copy-cut-off-original.md)
- [A statement can get 40001 for memory that it holds itself](bugs/statement-competes-with-itself-for-memory.md)
- [The status command needed a metadata leader](bugs/status-needed-a-metadata-leader.md)
- [A cascade step removed a row that a proposed range removal had removed already](bugs/step-followed-a-range-removal.md)
- [A store of 0.2.0 started without its WAL](bugs/store-of-release-3-started-without-its-wal.md)
- [An intact store of format 1 could be taken for a copy](bugs/store-of-version-1-was-taken-for-a-copy.md)
- [A stored array beyond the digit limit cannot be printed (open)](bugs/stored-array-beyond-the-digit-limit.md)
- [A stored chain of over 100 operators gets 54001 (open)](bugs/stored-operator-chain-exceeds-nesting.md)
- [Two kinds of view that 0.4.0 stored changed their meaning](bugs/stored-view-changed-its-meaning.md)
- [The simulator's stream checker missed a copy that recovery applied](bugs/stream-checker-missed-a-recovered-copy.md)
- [A stream omitted a row that its transaction had also deleted](bugs/stream-omitted-an-outbox-row.md)
- [A stream planned a swap under the constraints at the end of its block](bugs/stream-planned-a-swap-under-later-constraints.md)
- [A stream sent a new primary key as a delete and an insert](bugs/stream-sent-a-key-update-as-a-delete.md)
- [A stream sent a parent first in a large cascade, or across DDL](bugs/stream-sent-a-parent-first-in-a-large-cascade.md)
- [A stream sent a replaced key before its children](bugs/stream-sent-a-replaced-key-before-its-children.md)
- [A stream sent NULL for a column that the block added later](bugs/stream-sent-null-for-a-column-that-was-added-later.md)
- [A stream skipped the changes of a renamed or dropped publication](bugs/stream-skipped-changes-of-a-missing-publication.md)
- [A stream sent a swap of UNIQUE values as deletes and inserts](bugs/stream-split-a-swap-of-unique-values.md)
- [A stream stopped waiting for a cascade, and sent a row before its children](bugs/stream-stopped-waiting-for-a-cascade.md)
- [A stream sent a TRUNCATE under the table's last name](bugs/stream-truncated-a-renamed-table-under-its-last-name.md)
- [A streaming query did not see its own set_config](bugs/streaming-query-missed-its-own-setting.md)
- [Each run of a subquery resolved ties differently](bugs/subquery-resolved-ties-differently.md)
- [The copies of many subtrees exhausted every heap](bugs/subtree-copies-exhausted-all-heaps.md)
- [Concurrent queries of a system relation exhausted the heap](bugs/system-relations-exhausted-the-heap.md)
- [A table's copy ended inside a joined transaction](bugs/table-copy-ended-inside-a-joined-transaction.md)
- [A table's copy through 0.4.0 ended inside a joined transaction](bugs/table-copy-of-the-previous-release-ended-inside-a-joined-transaction.md)
- [A table's OID changed with every rewrite and TRUNCATE](bugs/table-oid-changes-with-new-storage.md)
- [A table swap failed a slow UPDATE that had not waited](bugs/table-swap-failed-a-slow-update.md)
- [The temporary key of a swap had no parent](bugs/temporary-key-had-no-parent.md)
- [A temporary key violated a subscriber's constraint](bugs/temporary-key-violated-a-subscribers-constraint.md)
- [A rollback erased the addition of a third voter](bugs/third-voter-forgotten.md)
- [A CHECK that depends on the time zone stops a restore (open)](bugs/time-zone-check-stops-a-restore.md)
- [DDL, system relations, setval and advisory locks ignored statement_timeout](bugs/timeout-ignored-by-ddl-setval-and-advisory-locks.md)
- [statement_timeout was ignored while a partition had no leader](bugs/timeout-ignored-without-a-leader.md)
- [A migration changed the timestamp of a locked row](bugs/timestamp-of-a-locked-row-changed.md)
- [A timestamp trigger made a backfill lock its table](bugs/timestamp-trigger-locked-a-backfill.md)
- [A timestamp trigger ignored its SET clause and its turn](bugs/timestamp-trigger-ran-out-of-order.md)
- [A leadership transfer lost the rows of a removed range](bugs/transfer-ended-a-young-snapshot.md)
- [A leadership transfer exceeded the limit on redirects](bugs/transfer-exceeded-the-redirect-limit.md)
- [A tree delete of wide rows exhausted the heaps](bugs/tree-delete-of-wide-rows-exhausted-heaps.md)
- [The search of a tree with many child tables exhausted its gateway](bugs/tree-search-exhausted-the-gateway.md)
- [A trigger caused early constraint checks](bugs/trigger-caused-early-constraint-checks.md)
- [A trigger's WHEN and a parameter's default missed renames](bugs/trigger-condition-misses-a-rename.md)
- [A trigger's WHEN read its timestamps in each writer's time zone](bugs/trigger-condition-uses-the-writers-time-zone.md)
- [A true duplicate in a migration gave 40001](bugs/true-duplicate-reported-as-40001.md)
- [pg_stat_activity showed the password of a long query](bugs/truncated-query-showed-a-password.md)
- [A truncated metadata log forked the catalog](bugs/truncated-wal-forked-the-catalog.md)
- [A truncated WAL of 0.2.0 is not detected (open)](bugs/truncated-wal-of-release-3-is-not-detected.md)
- [The procedure for a truncated WAL often did not start the store](bugs/truncated-wal-procedure-failed.md)
- [A node with a truncated WAL voted](bugs/truncated-wal-votes.md)
- [Two mutations of the barriers' arbiters survived](bugs/two-arbiter-mutations-survived.md)
- [Two foreign keys fired a row's trigger once](bugs/two-foreign-keys-fired-one-trigger.md)
- [A cascade with two paths to its rows exhausted every heap](bugs/two-path-cascade-exhausted-every-heap.md)
- [Two restored voters of five counted each other's reports](bugs/two-restored-voters-counted-each-other.md)
- [A type change through a filled column overwrote acknowledged writes](bugs/type-change-overwrites-concurrent-writes.md)
- [After a truncated WAL, one unavailable partition blocked the others](bugs/unavailable-partition-blocked-an-adoption.md)
- [An index that no longer binds halted every upgraded node](bugs/unbindable-index-halted-upgraded-nodes.md)
- [Concurrent executions of a large prepared statement were refused](bugs/uncached-prepared-statement-refused.md)
- [Under clock skew, a read by keys saw a write without its predecessor](bugs/uncertain-snapshot-lacks-an-earlier-write.md)
- [An undo gave a row a parent that it never had](bugs/undo-gave-a-row-another-parent.md)
- [An undo listed other keys than its dry run](bugs/undo-listed-other-keys-than-its-dry-run.md)
- [An undo left references NULL that the deleting transaction had assigned](bugs/undo-lost-references-that-the-transaction-had-assigned.md)
- [An undo lost or misdirected references that the deleting transaction had changed](bugs/undo-lost-references-to-a-parent-whose-key-was-changed.md)
- [The undo of a migration omitted rows and references without a report](bugs/undo-of-a-migration-omitted-rows.md)
- [An undo omitted the references that were cleared to permit a cascade](bugs/undo-omitted-references-cleared-before-a-cascade.md)
- [An undo overwrote a later write of NULL](bugs/undo-overwrote-a-later-null.md)
- [An undo overwrote the NULL that a trigger had assigned](bugs/undo-overwrote-the-null-of-a-trigger.md)
- [An undo reported success although triggers had not fired](bugs/undo-reported-success-beside-triggers.md)
- [An undo from the archive restored the rows of another cluster](bugs/undo-restored-rows-of-another-cluster.md)
- [An undo restored values that the deleting transaction had written](bugs/undo-restored-values-of-the-deleting-transaction.md)
- [An undo reverted an unrelated update of the deleting transaction](bugs/undo-reverted-an-unrelated-update.md)
- [A small delete with an uneven tree waited for a permit (partly open)](bugs/uneven-small-delete-waits-for-a-permit.md)
- [By default, a long cascade was acknowledged before its end](bugs/unfinished-cascade-acknowledged-by-default.md)
- [A cascade read the children of UNIQUE keys one range at a time](bugs/unique-key-cascade-read-serially.md)
- [DDL that ended with 40003 took effect under the next holder of its advisory lock](bugs/unknown-ddl-followed-the-next-lock-holder.md)
- [Unrelated DDL failed a COPY in a block and an advisory lock wait](bugs/unrelated-ddl-failed-copy-and-lock-waits.md)
- [Unrelated DDL failed or starved statements with triggers](bugs/unrelated-ddl-failed-statements-with-triggers.md)
- [Unrelated DDL reordered lock waiters and restarted their timeouts](bugs/unrelated-ddl-reorders-lock-waiters.md)
- [Unrelated DDL starved a slow INSERT](bugs/unrelated-ddl-starved-a-slow-insert.md)
- [Unrelated DDL starved a slow UPDATE](bugs/unrelated-ddl-starved-a-slow-update.md)
- [Unrelated DDL starved an upsert](bugs/unrelated-ddl-starves-an-upsert.md)
- [Unrelated DDL starved a large delete](bugs/unrelated-ddl-starves-probe.md)
- [A restarted node was sent a full share of replicas](bugs/unreported-node-was-flooded.md)
- [An UPDATE by key ignored a condition beside a LIKE](bugs/update-by-key-ignores-a-conjunct.md)
- [An UPDATE by key skipped a CHECK that depends on the time or a setting](bugs/update-by-key-skips-a-stable-check.md)
- [ON UPDATE CASCADE moved a row twice when keys were shifted](bugs/update-cascade-applied-twice.md)
- [ON UPDATE CASCADE fired a BEFORE trigger too late](bugs/update-cascade-fires-a-trigger-too-late.md)
- [UPDATE OF a generated column never fired](bugs/update-of-generated-column-skipped-trigger.md)
- [An updated child followed its parent in a joined transaction](bugs/updated-child-followed-its-reused-parent.md)
- [After the upgrade, stored expressions disagreed with their index entries](bugs/upgrade-changed-stored-expressions.md)
- [After an upgrade from 0.1.0, the metadata leader failed for ever](bugs/upgrade-from-0.1.0-never-activated.md)
- [ON CONFLICT missed the writes of its triggers](bugs/upsert-missed-writes-of-its-trigger.md)
- [A REPEATABLE READ upsert got 40001 when a cascade removed its conflict](bugs/upsert-of-a-row-that-a-cascade-just-removed.md)
- [An upsert starved behind updates of a foreign-key column](bugs/upsert-starves-behind-reference-updates.md)
- [Valid COPY options and a qualified constraint name were refused as errors](bugs/valid-spellings-refused.md)
- [VALIDATE CONSTRAINT accepted the orphan of a running delete](bugs/validation-accepts-orphan-of-running-delete.md)
- [VALIDATE CONSTRAINT reported a doomed row as a violation](bugs/validation-reports-doomed-row.md)
- [A client that vanished during a statement kept its locks](bugs/vanished-client-keeps-locks.md)
- [`kindb backup verify` stopped at the first damaged object](bugs/verify-stopped-at-the-first-damage.md)
- [Verify stopped an import's following](bugs/verify-stopped-the-following.md)
- [A view's ORDER BY or GROUP BY expression missed a rename](bugs/view-key-misses-a-rename.md)
- [A view over a function of a table's rows blocked the table's rename](bugs/view-over-a-function-blocks-a-table-rename.md)
- [A view over a function of a table's rows returned another column](bugs/view-over-a-function-returns-another-column.md)
- [A volatile aggregate did not match its sort key](bugs/volatile-aggregate-missed-its-sort-key.md)
- [A volatile call ran again when its row waited](bugs/volatile-call-repeated-after-a-wait.md)
- [A volatile function missed new commits](bugs/volatile-function-missed-new-commits.md)
- [A waiting statement acted on the row that took the awaited key](bugs/waiter-acts-on-replacement-row.md)
- [After a rewrite, a waiting DELETE removed a row that had replaced its target](bugs/waiter-deleted-a-replacement-after-a-rewrite.md)
- [A lock could not follow its row to a new primary key](bugs/waiter-lost-a-moved-row.md)
- [A waiter used row versions that lacked a migration's fill](bugs/waiter-missed-a-migration-fill.md)
- [A waiter skipped a target beside a moved and deleted row](bugs/waiter-skipped-a-target-beside-a-deleted-row.md)
- [The waiters of a row with a new primary key lose their order](bugs/waiters-of-a-moved-row-lose-their-order.md)
- [A waiting DELETE in a function removed new rows](bugs/waiting-delete-in-function-removed-new-rows.md)
- [A waiting DELETE removed rows that were inserted after it began](bugs/waiting-delete-removes-newer-rows.md)
- [Batch statements that waited for a lock ended a node](bugs/waiting-statements-exhausted-the-heap.md)
- [A store whose WAL ended before its checkpoint could not be recovered](bugs/wal-ended-before-its-checkpoint.md)
- [An index answered although the WAL had ended within its backfill](bugs/wal-ended-within-a-backfill.md)
- [WHEN was tested when the trigger fired](bugs/when-was-tested-at-the-firing.md)
- [A wide cascade on a slow cluster misses 60 s from its commit (open)](bugs/wide-cascade-misses-its-deadline.md)
- [A move of wide rows never finished over a slow link](bugs/wide-rows-restarted-snapshots.md)
- [COPY committed under an unconfirmed catalog](bugs/write-committed-under-an-unconfirmed-catalog.md)
- [A write with over 200 ancestors starved on a contended row](bugs/write-with-many-ancestors-starved.md)
- [A write that waited for LOCK TABLE skipped a reinserted row](bugs/writer-behind-lock-table-skips-row.md)
- [Writes behind a STABLE function or a view overlapped](bugs/writes-behind-stable-function-overlapped.md)
- [One wrong clock deleted the history of a backup](bugs/wrong-clock-expired-backup.md)
