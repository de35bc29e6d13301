// Package system defines the cluster's own replicated records: sites, voters, tokens, guards and
// freezes.
//
// They are JSON values in kv.System, so they commit, spread and checkpoint like user keys. No
// record holds a secret. A Table builds the operations that change its records, and reads them from
// any kv.Reader.
package system
