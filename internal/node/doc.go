// Package node wires the store, replication, the service and, on a voter, consensus and the
// leader's write path into one running node. It opens no client listener.
//
// One process holds a data directory at a time. After a start, a node answers reads only once it
// has caught up, unless it is configured to serve stale data. Once its log has diverged from the
// cluster's, it answers none.
//
// Open acquires the files and ports. Run starts each part on its own goroutine, stops all of them
// when one fails or its context ends, and releases everything.
package node
