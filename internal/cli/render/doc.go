// Package render keeps a configuration file equal to the keys under a prefix.
//
// A Renderer scans the prefix once into a mirror, and then applies watch events to
// it. After each change a Formatter writes a Snapshot of the mirror to a candidate
// file, which File checks, renames over the output and activates. With a probe, File
// then asks the proxy for the fingerprint in that content. A reporter sends each
// outcome to the site's node, for its status and for `apply --wait`.
//
// A LiveMap sends each change to a running HAProxy first, and the file follows later.
//
// Invariants:
//   - Each version of the file holds the prefix at one index, without the transactions
//     that a selection withholds whole.
//   - The program that loads the file answers as Epilog's own lookup does. If a
//     format cannot represent an item, the rendering fails; see unrenderableEntries.
//   - With a probe, an index is confirmed only while the proxy answers from a version
//     that has it.
//   - The file never returns to an older index, even across processes: a state file
//     beside it records the index before each rename.
//   - Replacing the file changes its content and nothing else.
package render
