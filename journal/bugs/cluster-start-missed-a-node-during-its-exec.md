# `kindb cluster start` missed a node during its exec

- **Found by:** CI, once, in the setup of `WideParentTest`.
- **Symptom:** The first start of a cluster failed with "stopped while starting" and an empty log.
- **Cause:** `LocalCluster.initialize` created its own `LocalNode` objects, which identify a process by its pid file and its arguments. While `setsid` executes `java`, the process has no arguments. The command took the node for stopped, and its cleanup then stopped it.
- **Failed attempt:** The first suspect was `ProcessHandle.isAlive`, which was right in all of 129,505 launches of `setsid sleep`. The arguments were missing in two consecutive reads directly after 1,591 of 45,857 launches, on 24 threads.
- **Fix:** The start waits on the processes that it has launched. It has no cost.
- **Elsewhere:** Other commands search for nodes after a start has returned. The cleanup of `kindb demo` also reads arguments, so by the code a signal during that exec can leave a node running. That was not reproduced.
- **Test:** `ClusterStartTest` gives the same message without the fix.
