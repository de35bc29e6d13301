package sequencer

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/writeset"
)

const (
	// ExpiryAuthor is the author of the transactions that delete expired keys.
	ExpiryAuthor = "(expiry)"
	// expiryHorizon bounds the memory for keys that are rewritten often: later
	// expiries are left to a later scan.
	expiryHorizon = 10 * time.Minute
	// ExpiryScanInterval is how often a leader must pass the result of
	// CollectExpiries to AddExpiries, starting when it is elected.
	ExpiryScanInterval = expiryHorizon / 2
	// maxExpiryLookupCount bounds the time that expiry takes in one block.
	maxExpiryLookupCount = 1000
)

// expiry is a time at which to check a key. The key may have changed since.
type expiry struct {
	unixTime int64
	key      []byte
}

// Expiries is a list of upcoming expiries in time order.
type Expiries []expiry

// CollectExpiries lists the items that expire soon after unixTime, or before it.
func CollectExpiries(items iter.Seq[kv.Item], unixTime int64) Expiries {
	var expiries Expiries
	for item := range items {
		expiries = expiries.add(item.Key, item.ExpiresAt, unixTime)
	}
	expiries.sort()
	return expiries
}

func (e Expiries) add(key []byte, expiresAt, unixTime int64) Expiries {
	if expiresAt == 0 || expiresAt > unixTime+int64(expiryHorizon) {
		return e
	}
	return append(e, expiry{unixTime: expiresAt, key: bytes.Clone(key)})
}

func (e Expiries) sort() {
	slices.SortFunc(e, func(a, b expiry) int { return cmp.Compare(a.unixTime, b.unixTime) })
}

// expiryQueue merges sorted lists, so adding a million keys takes constant time.
type expiryQueue struct {
	lists  *btree.BTreeG[expiryList]
	lastID uint64
}

// expiryList is never empty. id makes it distinct from lists of the same time.
type expiryList struct {
	expiries Expiries
	id       uint64
}

func newExpiryQueue() expiryQueue {
	return expiryQueue{lists: btree.NewBTreeG(func(a, b expiryList) bool {
		return cmp.Or(cmp.Compare(a.expiries[0].unixTime, b.expiries[0].unixTime), cmp.Compare(a.id, b.id)) < 0
	})}
}

// AddExpiries schedules the deletion of keys. Duplicates are harmless.
func (c *Core) AddExpiries(expiries Expiries) {
	if len(expiries) > 0 {
		c.expiries.lastID++
		c.expiries.lists.Set(expiryList{expiries: expiries, id: c.expiries.lastID})
	}
}

// hasDueExpiry is false while a job holds the lock, which expiry could violate.
func (c *Core) hasDueExpiry() bool {
	first, found := c.expiries.lists.Min()
	return found && first.expiries[0].unixTime <= c.blockTime && c.jobs.lockHolder == nil
}

// expireKeys adds one transaction that deletes keys whose time has come.
func (c *Core) expireKeys() {
	var ops []kv.Op
	for lookupCount, size := 0, 0; lookupCount < maxExpiryLookupCount && size < maxInlineSize && c.hasDueExpiry(); lookupCount++ {
		first, _ := c.expiries.lists.PopMin()
		c.AddExpiries(first.expiries[1:])
		key := first.expiries[0].key
		if item, found := c.state.GetItem(kv.User, key); found && item.ExpiresAt != 0 && item.ExpiresAt <= c.blockTime {
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: key})
			size += len(key)
		}
	}
	if len(ops) > 0 {
		c.appendTransaction(block.Transaction{Modifies: true, Author: ExpiryAuthor, Ops: ops}, &c.admission.background, writeset.New(ops))
	}
}
