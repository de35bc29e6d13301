// Package writeset lets a writer read through transactions that the store has yet to apply.
//
// A Set is the immutable net effect of one transaction, sorted by key. A Stack is a
// kv.Reader of a base state with a series of Sets on top. Its owner calls Push for each
// new transaction, and Rebase when the base has applied some of them.
//
// A read visits every Layer of a Stack, so the Stack merges neighbours that hold equally
// many transactions, like the digits of a binary counter. With n transactions it has
// O(log n) Layers, and each key is copied O(log n) times. A merged Layer keeps its two
// halves, which lets Rebase split it at any transaction without copying.
package writeset
