# One late row slowed a gateway's lists for three seconds

Found by a model, while it measured 48 machines.

**How it showed.** On hosts that withhold CPU time, lists took as long as without forwarding.

**Cause.** A forwarded read's timeout suspended the loop's forwarding for 3 s, also if its answer was only late.

**Fix.** The suspension ends when the missing answers arrive. [The design entry](../design/outdated-routes.md) has the figures.

**Cost.** A node that is constantly 100 ms late no longer suspends the forwarding, so each list that meets it waits for that timeout.

**Test.** `ForwardingSuspensionTest`.
