// Package notation converts the ways in which people write an IP address, a
// network or a host name to the one spelling that lookups find. It performs no I/O.
//
// A key is converted only if a guard or an input file declares its KeyType. The
// words of its prefix mean nothing.
//
// Invariants:
//   - A conversion matches the same addresses or host as its input, unless
//     Rules.Widen is set. Anything else is an error that says how to proceed.
//   - Converting a result again changes nothing.
//   - Every method returns nil for a name that needs no conversion.
package notation
