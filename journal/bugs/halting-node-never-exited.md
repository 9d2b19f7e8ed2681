# A node that halted during a flush never exited

**Found by** an independent model tester, with a damaged table file under writes, and confirmed with gdb.

**Symptom.** The node logged "halting", and kept its ports and its directory's lock, so no supervisor restarted it.

**Cause.** The direct reader of table files added the first Java listener to RocksDB. `Runtime.halt` calls `exit`, whose static destructors join RocksDB's background threads, and one of those was blocked in a call into the stopped JVM.

**Fix.** A halt, and a shutdown that times out, call `_exit`. The JVM already does so under `ExitOnOutOfMemoryError`. Polling in place of the listener would also work, but leaves every later callback the same trap.

**Test.** `ImmediateExitTest`. The tester's script gave status 70 in four of four runs.
