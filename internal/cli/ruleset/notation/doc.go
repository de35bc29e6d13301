// Package notation converts the ways in which people write an IP address, a
// network or a host name to the one spelling that lookups find. It performs no I/O.
//
// Only the name at the end of a key is converted. How much is read into a name
// depends on whether it is a list entry: a line of a list, or the end of a key
// under a prefix such as block/. Outside a list, text that has another common
// meaning, such as the upstream 10.0.0.1:8080 or the version 1.2.*, is kept.
//
// Invariants:
//   - A conversion matches the same addresses or host as its input, unless
//     Rules.Widen is set. Anything else is an error that says how to proceed.
//   - Converting a result again changes nothing.
//   - Every method returns nil for a name that needs no conversion.
package notation
