// Package devcluster runs a whole cluster on loopback, one process for each node, for `epilog dev`
// and for black-box tests.
//
// The nodes are the production binary with production security. Start returns once all are ready,
// and only then writes DescriptionFile. A node that exits is not restarted, so that a fault lasts
// until its user ends it.
package devcluster
