# Forming a cluster and delivering its image

These are design decisions; the alternatives were not built.

## Init

`init` must be atomic although it involves many disks. Sending each node its identity and then
committing would need a recovery protocol of its own. Founding on one node and growing would start
every cluster with thousands of moves. Instead one node writes the whole first image to one file, and
all others use the ordinary join request, which any node with that image can answer.

That alone leaves one hole: the founder writes the file and crashes, and the operator runs `init` again
on the rest. The durable reservation closes it. `ClusterFormationTest` cuts the power to the founder
or another node at 40 instants, a millisecond apart.

## Delivery

One request per node, held open at the metadata leader, is the push channel and the heartbeat at once,
and the leader needs no record of what each node has. The price is one connection per node at the
leader and a request every 1.5 s.

Push alone can stall the data path: if the metadata group fails after a version has reached one gateway,
that gateway's requests are ahead of every partition. So nodes also pull from random members.

Keeping the image on disk needs no care about ordering, because fences and redirects reject whatever
is stale. It is therefore written in the background, and DDL does not wait for it.
