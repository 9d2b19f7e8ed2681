# Telling a restore from a restart

## Problem

A store that was restored from a copy has forgotten votes and entries. It must wait for a majority that excludes it, which with
three replicas means both others. An ordinary restart must not wait for that. So a node needs to know which of the two happened, from
its own disk alone.

The first release compared the inode and change time of one file that was written once. That was wrong in both directions:

- `rsync -a --delete` skips an unchanged file. With one node down, a fault test copied a second, wrote 100 rows, killed the two live
  nodes and restored the copy. A count returned 0, and 74 after the last node came back.
- `chown -R` sets the change time, and container platforms run it at every mount. With one node down, such a restart stopped all reads.

The simulator missed the first because its only restore gave every file a new identity.

## Options

None of the rejected ones was built; each has a counterexample.

| Option | Why not |
|---|---|
| Treat every restart as a restore | A restart with one node down would never serve |
| Inode and birth time of the same file | Fixes `chown`, but rsync still skips the file |
| The inode alone, of a file that is created at each start | ext4 hands a freed inode number out again at once |
| Inode and modification time | Every copying tool can set the modification time |
| A file that contains its own inode and birth time, renamed into place | Atomic and neat. But without a birth time only the change time is left, and writing the value changes it. And a restore without `--delete` of a copy that lacks the file leaves a valid one behind |
| The identity of each WAL segment | `rsync --inplace` keeps it |

## Decision

The boot history names a *stamp*: an empty file, by a number in its name and by its inode and birth time. A new stamp is made durable,
then the history is replaced, then the old stamp is deleted. A crash leaves the history pointing at an intact stamp in every case; a test
interrupts a boot before each call to the disk. A restore brings back an old history, whose stamp was deleted, so the tool has
to create that file again or leave it missing.

**My first plan renewed the stamp only at start-up.** That covers a copy of a stopped node, which must start before it can
lose anything. The common backup is a nightly rsync of a *running* node, and it may not restart between that and the restore. The stamp is
now also replaced every 10 s, for about six syncs on a worker thread. Each checkpoint would have been a natural moment, but they can be 60 s apart.

**Java hides a missing birth time.** It reports the modification time instead, and for a new file the two are equal anyway. The stamp's
modification time is therefore set a minute back: if the birth time follows it, there is none, and the change time is used. A `chown` then
costs availability, never data.

**Directories of the first release** are checked once by the old rule, so an upgrade serves with a bare majority. Suspecting them
all would have needed less code. The first start then rewrites the old fingerprint's file, or a copy from before the upgrade could be
restored around it unnoticed.

**The override is a file, `assume-complete`, that the next start deletes.** A command-line option would stay in a unit file and disable the
detection for good.

## Measured

Three real nodes on ext4, one run each. "Refused" means that the read failed until the third node returned, and then gave all 100 rows.

| Case, with one node down | First release | Now |
|---|---|---|
| `rsync -a --delete` of a stopped node's copy | 0 rows, then 74 | Refused |
| `rm` and `cp -a` | Refused | Refused |
| `rsync -a --inplace` without `--delete` | Not run | Refused |
| `rsync -a --delete` of a running node's copy, made 11 s before the write | Not run | Refused |
| `chown -R` and `chmod -R`, then a restart | No reads | Serves |
| An upgrade from the first release | | Serves |
| An intact store moved with `cp -a`, then `assume-complete` | | No reads, then serves |

I had no file system without birth times to run on. [Replication](../../docs/internals/replication.md#stores-that-lost-writes) lists what stays undetectable.
