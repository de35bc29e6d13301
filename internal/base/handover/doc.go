// Package handover replaces the running program with another one in the same process, and keeps its sockets open.
//
// The old program stops between requests, collects its descriptors in a State, and calls Execute. The new one
// finds that State with GetInherited. Until it calls Commit it leaves the State and its descriptors as they are,
// so that Revert can pass them back to the old program if the start fails. The State is in a memory file, because
// it holds secrets and claims that must end with the process.
//
// Only Linux can hand over. Socket activation, which passes listeners alone, works on any system.
package handover
