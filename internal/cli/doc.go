// Package cli defines the commands of the epilog binary. Each command parses flags, calls another
// package and prints the result.
//
// Data goes to standard output, and notices and progress to standard error. Stored text is escaped
// before it reaches a terminal. The exit codes are part of the interface; see docs/reference/cli.md.
//
// Run executes one command line with the streams that it is given, so tests call it without a
// process.
package cli
