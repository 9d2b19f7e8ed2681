# Some invalid arguments gave exit status 1

**Found by** an independent model tester (operations).

**Symptom.** `node --cpus abc` and four other invalid command lines exited with 1, after which the systemd unit restarts for ever.

**Cause.** Only the argument parser's exceptions gave status 2.

**Fix.** `UsageException` gives 2. It also covers a public address without secrets, a data directory with other files, and the directory of a removed node. A name that does not resolve and an unreadable file keep 1, since a retry can succeed.

**Cost.** None.

**Test.** `CommandLineTest.explainsInvalidArguments`.
