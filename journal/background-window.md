# One window for all peers
