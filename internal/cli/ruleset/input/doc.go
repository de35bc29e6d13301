// Package input reads rule sets from files, directories and standard input.
//
// OpenSource lists the files. Source.Load returns their entries in key order, and
// Source.Scan streams them. Each parse_*.go file reads one syntax and passes what
// it finds to parser.addEntry, which applies the rules that all formats share: the
// prefix, the spelling of addresses and hosts (package notation), and the limits.
//
// Invariants:
//   - A reader accounts for every line, member and option, or refuses the file with
//     the line. No refusal suggests an option that would reverse an entry.
//   - Every option has an effect or is refused (flags.go), and a file's format does not
//     depend on how many records it has.
//   - The files of a source existed at one moment (directory.go).
//   - Whatever is converted or left out, other than comments and layout, is
//     reported through Options.Notify.
//   - Reading what AppendRecord wrote gives the same bytes, for every key.
package input
