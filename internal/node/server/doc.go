// Package server runs a node together with its client listeners, metrics and dashboard, as a
// process of its own.
//
// It opens the listeners before the node, so that a wrong address never touches the data directory.
// A listener outside loopback needs TLS. Run also tunes the process's garbage collector; programs
// that embed a node use package replica instead.
package server
