// Package fsutil makes file changes that survive a power loss, and reads large files
// without filling the page cache.
//
// When WriteFileAtomic or CreateDirectory returns nil, the change and its directory entry are
// durable. A crash before that leaves the old content or the new one, never a mixture. The
// functions keep no state.
package fsutil
