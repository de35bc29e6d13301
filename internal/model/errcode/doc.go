// Package errcode defines the error codes that every client protocol reports.
//
// A code says whether a write may still commit: OutcomeUnknown and Internal leave that open, and
// every other code is a final refusal of that attempt. The package that knows the cause calls New,
// and a protocol adapter calls From.
package errcode
