package policy

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// No record names its author. So a token's usage is the records under the prefixes that it may write, and a token that
// may write every key has only the limit of the cluster.
const (
	// clusterQuotaFactor times a token's quota is the limit of the cluster, and adminQuotaFactor times it that of
	// an administrator, whom the teams' records must not block.
	clusterQuotaFactor, adminQuotaFactor = 4, 8
	// A token with 1/reservedQuotaDivisor of its quota is exempt from the limit of the cluster, so others cannot
	// keep it from starting a rule set.
	reservedQuotaDivisor = 16
	// An administrator may always add one freeze of this size, even to a cluster that had too many before the quotas.
	// So may a token for a prefix that it was granted, since the records of nested owners count as its own.
	maxExemptFreezeSize = 16 << 10
)

// usage is a number of records, and the bytes of their keys and values.
type usage struct{ count, size int }

func (u *usage) addRecord(size, sign int) {
	if size > 0 {
		u.count, u.size = u.count+sign, u.size+sign*size
	}
}

// quota limits one kind of record.
type quota struct {
	// subject names the records in an error.
	subject  string
	perToken usage
	keys     kv.Range
	// measureRule returns the size of the record of a rule, or 0.
	measureRule func(*Rule) int
	// measureOp returns that after op, given that before.
	measureOp func(op *kv.Op, previousSize int) int
}

// quotas has every kind of record that rules are made of.
var quotas = []quota{
	{"guards", usage{10_000, 32 << 20}, system.Guards.Range(), func(r *Rule) int { return r.guardSize }, measurePut},
	{"freezes", usage{20_000, 16 << 20}, system.Freezes.Range(), func(r *Rule) int { return r.freezeSize }, measurePut},
	{
		// An unmarked prefix keeps a record for ever, so it still counts.
		"prefixes that keep or have kept versions", usage{100_000, 16 << 20}, versions.Marks.Range(),
		func(r *Rule) int {
			if !r.IsVersioned && !r.wasUnmarked {
				return 0
			}
			return len(versions.Marks) + len(r.Keys.Start)
		},
		func(op *kv.Op, previousSize int) int {
			if op.Kind != kv.Put {
				return previousSize
			}
			return len(op.Key)
		},
	},
}

func measurePut(op *kv.Op, _ int) int {
	if op.Kind != kv.Put {
		return 0
	}
	return len(op.Key) + len(op.Value)
}

// CheckQuotas returns a TooLarge error if writes, by a token with writeGrant, would add to records that are then over
// a limit. rules is the result of Load. Whatever adds nothing passes, so a cluster that is over a limit keeps working.
func (rules Rules) CheckQuotas(writes *writeset.Set, writeGrant system.Grant, isAdmin bool) error {
	for i := range quotas {
		if q := &quotas[i]; writes.Overlaps(kv.System, q.keys) {
			if err := q.checkGrowth(rules, writes, writeGrant, isAdmin); err != nil {
				return err
			}
		}
	}
	return nil
}

func (q *quota) measureGrowth(rules Rules, writes *writeset.Set) (growth usage) {
	for op := range writes.ScanPoints(kv.System, q.keys) {
		previousSize := 0
		if index, found := rules.findPrefix(op.Key[len(q.keys.Start):]); found {
			previousSize = q.measureRule(rules[index])
		}
		growth.addRecord(previousSize, -1)
		growth.addRecord(q.measureOp(op, previousSize), 1)
	}
	return growth
}

// addUsage returns total with the records of the sorted rules whose prefixes are in keys.
func (q *quota) addUsage(total usage, rules Rules, keys kv.Range) usage {
	first, _ := rules.findPrefix(keys.Start)
	for _, rule := range rules[first:] {
		if !keys.EndsAfter(rule.Keys.Start) {
			break
		}
		total.addRecord(q.measureRule(rule), 1)
	}
	return total
}

// writesGrantedPrefix reports whether writes puts only records of the prefixes of writeGrant themselves.
func (q *quota) writesGrantedPrefix(writes *writeset.Set, writeGrant system.Grant) bool {
	for op := range writes.ScanPoints(kv.System, q.keys) {
		isOfOp := func(keys kv.Range) bool { return bytes.Equal(keys.Start, op.Key[len(q.keys.Start):]) }
		if op.Kind != kv.Put || !slices.ContainsFunc(writeGrant, isOfOp) {
			return false
		}
	}
	return true
}

func (q *quota) checkGrowth(rules Rules, writes *writeset.Set, writeGrant system.Grant, isAdmin bool) error {
	growth := q.measureGrowth(rules, writes)
	isOneFreeze := system.Freezes.Contains(q.keys.Start) && growth.count <= 1 && growth.size <= maxExemptFreezeSize
	isExempt := isOneFreeze && (isAdmin || q.writesGrantedPrefix(writes, writeGrant))
	if growth.count <= 0 && growth.size <= 0 || isExempt {
		return nil
	}
	checkLimit := func(holder string, total usage, factor int) error {
		maxCount, maxSize := q.perToken.count*factor, q.perToken.size*factor
		if (growth.count <= 0 || total.count <= maxCount) && (growth.size <= 0 || total.size <= maxSize) {
			return nil
		}
		return errcode.New(errcode.TooLarge, "%s would have %d %s, with %d bytes, over the limit of %d or %d bytes",
			holder, total.count, q.subject, total.size, maxCount, maxSize)
	}
	factor := clusterQuotaFactor
	if isAdmin {
		factor = adminQuotaFactor
	} else if !writeGrant.AllowsRange(kv.Range{}) {
		own := growth
		for _, keys := range writeGrant {
			own = q.addUsage(own, rules, keys)
		}
		if own.count <= q.perToken.count/reservedQuotaDivisor && own.size <= q.perToken.size/reservedQuotaDivisor {
			return nil
		} else if err := checkLimit("the keys that the token may write", own, 1); err != nil {
			return err
		}
	}
	return checkLimit("the cluster", q.addUsage(growth, rules, kv.Range{}), factor)
}
