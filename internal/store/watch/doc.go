// Package watch reads the transactions of a range of keys from a store's log.
//
// A Watcher pulls from the log on its caller's goroutine, so a slow consumer delays
// neither apply nor another watcher. A Hub, one for each generation of the store, matches
// each new block against all watched ranges once, and wakes only the watchers concerned.
// The store is reached through the interfaces of source.go alone.
//
// Invariants:
//   - A Watcher returns each transaction once and in index order, or fails. It never skips.
//   - An Event holds no copy of its transaction. Operations and changes are read while
//     they are visited, so a consumer that stalls retains one block or fragment, and
//     watchers share no budget or queue.
package watch
