// Package delta holds the changes made since a checkpoint.
//
// A Layer keeps every version of every key that it was given. Versions are numbered in order, so a
// Snapshot is just a version limit: taking one copies nothing, and any past index can be read. Keys
// and metadata are in pointer-free memory, and values are in the extents of a Heap.
//
// One writer calls the methods of a Layer and of a Heap. Point reads of a Snapshot take no lock.
// Nothing here survives a restart: the store rebuilds it from the block log.
package delta
