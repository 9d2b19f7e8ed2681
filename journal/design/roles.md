# Roles

## The problem

Every user name had the cluster's password and all rights. An "analyst" connection with `default_transaction_read_only` could
turn the setting off and drop a table.

## Where roles are stored

| Option | Verdict |
|---|---|
| In the cluster settings, beside the replica count | Least code. But settings reach nodes eventually, so a node that is cut off from the metadata group would honor a revoked privilege for as long as it serves |
| In a system table | A read of another partition for each statement, or a cache with the same staleness |
| **In the catalog** | Chosen. The fence already refuses a statement that was planned under an older version, and DDL is acknowledged only after every partition has retired that version. So `REVOKE` holds everywhere when it returns, at no cost for a statement, and role changes are transactional for free |

A session checks its privileges against the node's newest catalog *after* the attempt has chosen its version, so the checked version is never older than the fenced one.
DDL checks them in the binder, against the catalog that the change is built on, because a DDL statement meets no partition's fence before it is ordered.
A login is not fenced: a stale node accepts an old password. The session then has the role's current privileges, not its old ones.

Roles need no intermediate states, so they are the first `CatalogObject`: an element without stored keys that one version publishes.

## Which privileges

Privileges on single tables were the first idea. `GRANT SELECT ON ALL TABLES` covers only existing tables in PostgreSQL, so mapping it to a cluster-wide flag would grant more
than the statement says, and real table privileges need ownership, default privileges and a check in the planner for each relation. PostgreSQL 14 added `pg_read_all_data` and `pg_write_all_data`,
which mean exactly what a flag can hold. Membership in the owner role gives DDL there too. [Privileges on single tables](table-privileges.md) followed later.

A role that may not read is refused at login, which saves tracking whether a plan touches a user table.

## Mistakes avoided, and one made

- Looking the role up by name when the session opens would make a client whose role was dropped during the SCRAM exchange an administrator, since unknown names take the cluster's password.
  The handshake passes the role that it authenticated, and sessions hold the role's id, so a re-created role of the same name is another one.
- `kindb.schema_changes` and `pg_stat_activity` show statement texts, so both mask the constants of a statement that may hold a password.
- `SET ROLE kindb` was accepted without effect. That lifted nothing, but told a read-only user that it had; it now gives 42501.
