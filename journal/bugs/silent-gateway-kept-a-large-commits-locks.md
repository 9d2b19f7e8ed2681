# A silent gateway's large commit failed other clients' reads

- **Found by:** An independent model tester, who read [that change](large-commit-over-a-slow-link.md) before its release.
- **Symptom:** A node was paused during its client's commit of 8 MB. A `count(*)` through another node got 40001 after 10 s, unless that node led an undecided participant. Release 0.4.0 answered within 1.4 s, and the fix within 0.9 s.
- **Cause:** The participants postponed their recovery by 15 s, for a slow link. That outlasts the 10 s for which a read waits.
- **Fix:** The additional time ends when the link to the gateway goes down. A gateway that is still sending large frames keeps it up.
- **Limit:** Only nodes that share a group exchange heartbeats. If no participant's leader does so with the gateway, the locks last as before.
- **Test:** `SlowLinkCommitTest.largeCommitOfAPausedGatewayFailsNoReader`.
