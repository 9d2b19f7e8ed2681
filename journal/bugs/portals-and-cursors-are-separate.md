# Portals and cursors have separate namespaces

**Found by** an independent model tester (clients and SQL). **Open.**

**Symptom.** `FETCH` of a portal and an Execute of a declared cursor give 34000. `CLOSE ALL` leaves portals open, and a Close message leaves a cursor open.

**Cause.** A session keeps them in two collections, with different lifetimes and result formats. No fix was attempted.

**Test.** `PortalTest.fetchReadsAPortal` is expected to fail.
