# Gates for one release only

## The problem

Release 0.5.0 had 61 `ClusterFeature` constants, tested at about 120 sites, so that it could run beside nodes of 0.3.0 and 0.4.0. Each site had a second path that only a
half-upgraded cluster took, and that every later change had to keep correct. The project's rule is that a rolling upgrade spans one release.

## Options

| Option | Lines | Cost to users | Verdict |
|---|--:|---|---|
| Keep the gates | 0 | None | Rejected |
| Delete the gates, and keep every reader and converter | -1,496, +324, with tests and docs | A cluster of 0.4.0 or earlier upgrades through 0.5.0, or with a stop of all nodes | Chosen |
| Also delete the converters, so that older data must pass through 0.5.0 | About 1,600 more, by a count of their files | An old backup or data directory needs an old release | Rejected: stored data must open in every later release |

`RestoreGuard` and its two Raft messages went too, since the restart rule had replaced them in version 5. Four features remain, because they interpret a stored version:
one in the replay of the metadata log, two at a store's first boot, and one in the change log.

## What was not mechanical

- **The stop of all nodes needed a new mask.** A node below `OLDEST` named its cluster by the complement of its id, which releases up to 0.3.0 refuse. But 0.4.0 and 0.5.0 accept the
  complement. A node of 0.4.0 would have received a message of version 6, taken it as proof of its removal, and abandoned its store. The mask now depends on `OLDEST`. This was found by reading.
- **`OLDEST - 1` was stored as a version.** It marked the end of format 1's cascades. With the new value it would have claimed that every store has an end marker and a restart record. It is now the constant 3.

## Tests

The fixtures of format 6 were written by 0.5.0: a store, an interrupted migration, an interrupted cascade and a backup. The tests of mixed clusters in versions 4 and 5 were deleted with their paths.
