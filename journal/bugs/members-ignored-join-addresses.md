# A member that knew no current address never reconnected

**Found by** two independent model testers (replication and operations).

**Symptom.** After all nodes restarted at new addresses, every read gave 40001. So did a node that returned after its peers had been replaced. `/ready` answered 200, and `kindb status` showed no problem.

**Cause.** A member used only the addresses in its cached image, and readiness meant only that the SQL port was open.

**Fix.** `PeerLocator` repeats the request to join while no metadata leader answers. The receiver forwards a changed address to the metadata voters, so one common `--join` address is enough. It uses
existing messages, and so does not wait for a new cluster version. A node without contact to any leader reports that as a problem, and is not ready.

**Cost.** While the metadata group is down, each node fetches one image about every 5 s, and less often in a large cluster. A node without any replica is then not ready, although it can serve.

**Test.** `ReconnectionTest`.
