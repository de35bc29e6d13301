package sequencer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

var leaseSeedCount = flag.Int("lease.seeds", 24, "number of seeds of TestLeasesFollowTheirModel")

func buildLeaseRequest(secret string, id int64, ttl time.Duration) txn.Request {
	return txn.Request{Token: secret, Lease: &txn.LeaseChange{ID: id, TTL: ttl}}
}

// attachOps returns ops, whose puts now have the lease id.
func attachOps(id int64, ops ...kv.Op) []kv.Op {
	for i := range ops {
		ops[i].LeaseID = id
	}
	return ops
}

func (h *harness) renewLease(secret string, id int64) txn.LeaseAnswer {
	h.core.SetTime(h.now, h.getTime())
	answers, _, err := h.core.QueryLeases([]txn.LeaseQuery{{Kind: txn.RenewLease, ID: id, Token: secret}})
	if err != nil {
		h.Fatal(err)
	}
	return answers[0]
}

func buildRuleSetOps(prefix []byte, puts ...kv.Op) []kv.Op {
	return slices.Concat([]kv.Op{kv.DeletePrefix(kv.User, prefix)}, puts, []kv.Op{versions.BuildMarkOp(prefix)})
}

func countLeaseRecords(state kv.Reader) int {
	return len(slices.Collect(state.Scan(kv.System, kv.PrefixRange([]byte("lease")))))
}

// leaseModel drives a Core with random requests and faults, and judges only what commits.
type leaseModel struct {
	*harness
	random *rand.Rand
	term   uint64
	// promisedUntil has, by ID, the time until which a client was told that the lease lasts.
	promisedUntil map[int64]time.Duration
	checkedCount  int
	// The counts show that a run has covered each case.
	expiredKeyCount, revokedKeyCount, stagedEndCount int
}

const modelLeaseCount = 4

func (m *leaseModel) drawPuts() []kv.Op {
	prefix := []string{"app/free/", "app/set/", "other/"}[m.random.IntN(3)]
	switch m.random.IntN(25) {
	case 0: // It is staged, and so is its lease's end.
		return buildPuts(prefix+strings.Repeat("long", 200), 150, 1)
	case 1, 2: // It leaves stale index records.
		return buildPuts(fmt.Sprint(prefix, m.random.IntN(4), "/"), 40, 1)
	}
	return []kv.Op{blocktest.Put(fmt.Sprint(prefix, m.random.IntN(4)), fmt.Sprint(m.random.IntN(2)))}
}

func (m *leaseModel) runStep() {
	id, secret := 1+m.random.Int64N(modelLeaseCount), []string{adminSecret, writerSecret}[m.random.IntN(2)]
	switch choice := m.random.IntN(100); {
	case choice < 12:
		m.submitRequest(buildLeaseRequest(secret, id, txn.MinLeaseTTL+time.Duration(m.random.IntN(2))*time.Second))
	case choice < 42:
		m.submitRequest(txn.Request{Token: secret, Ops: attachOps(id, m.drawPuts()...)})
	case choice < 50:
		m.submitRequest(txn.Request{Ops: m.drawPuts()})
	case choice < 54:
		m.submitRequest(txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, m.drawPuts()[0].Key[:6])}})
	case choice < 56:
		m.submitRequest(buildLeaseRequest(secret, id, 0))
	case choice < 62:
		m.changeRuleSet()
	case choice < 72:
		// A stalled leader cannot confirm its leadership, so its answer reaches no client.
		if answer := m.renewLease(secret, id); answer.TTL != 0 && !m.isStalled && len(m.proposed) == 0 {
			m.promisedUntil[id] = m.now + answer.TTL
		}
	case choice < 73:
		m.replaceLeader()
	case choice < 75:
		m.wallOffset = time.Duration(m.random.IntN(48)) * time.Hour
	case choice < 80:
		m.isStalled = m.random.IntN(3) == 0
	default:
		m.runFor(time.Duration(m.random.IntN(500)) * time.Millisecond)
	}
	m.checkCommits()
}

func (m *leaseModel) changeRuleSet() {
	prefix := []byte("app/set/")
	request := txn.Request{Ops: versions.BuildUnmarkOps(prefix)}
	switch m.random.IntN(5) {
	case 0:
		request.Ops = []kv.Op{versions.BuildMarkOp(prefix)}
	case 1:
		request.Publication = &txn.Publication{Prefix: prefix, IsComplete: true}
		request.Ops = buildRuleSetOps(prefix, blocktest.Put("app/set/0", "0"))
	case 2:
		request = buildRollback(txn.PreviousVersion, false)
		request.Publication.Prefix, request.Ops = prefix, buildRuleSetOps(prefix)
	}
	m.submitRequest(request)
}

// replaceLeader commits some of the proposed blocks, and elects a leader after a time without one.
func (m *leaseModel) replaceLeader() {
	m.applyBlocks(m.proposed[:m.random.IntN(len(m.proposed)+1)]...)
	m.proposed, m.evaluations, m.isStalled = nil, nil, false
	m.now += time.Duration(m.random.IntN(5000)) * time.Millisecond
	m.term++
	m.electLeader(m.term)
}

func (m *leaseModel) checkCommits() {
	for ; m.checkedCount < len(m.transactions); m.checkedCount++ {
		committed := &m.transactions[m.checkedCount]
		if !committed.Modifies {
			continue
		}
		before, _ := lease.Records.List(committed.Before)
		after, _ := lease.Records.List(committed.After)
		for _, record := range before {
			if !slices.ContainsFunc(after, func(other lease.Record) bool { return other.ID == record.ID }) {
				m.checkEnd(committed, &record)
			}
		}
		for item := range committed.After.Scan(kv.User, kv.Range{}) {
			isOwner := func(record lease.Record) bool {
				return record.ID == item.LeaseID &&
					(record.Owner == "admin" || strings.HasPrefix(string(item.Key), "app/"))
			}
			if item.LeaseID != 0 && !slices.ContainsFunc(after, isOwner) {
				m.Fatalf("index %d leaves key %.20q with lease %d, which cannot end it", committed.Index, item.Key,
					item.LeaseID)
			}
		}
	}
}

func (m *leaseModel) findCommitTime(index uint64) time.Duration {
	return time.Duration(m.log[slices.IndexFunc(m.log, func(b *block.Block) bool { return b.Index >= index })].Elapsed)
}

// checkEnd requires that committed ends the lease of record no earlier than promised, with exactly its keys.
func (m *leaseModel) checkEnd(committed *blocktest.AppliedTransaction, record *lease.Record) {
	grant, _ := committed.Before.GetItem(kv.System, lease.Records.Key(fmt.Sprintf("%016x", record.ID)))
	grantTime := m.findCommitTime(grant.CreateIndex)
	promised, keyCount := max(m.promisedUntil[record.ID], grantTime+record.TTL-heartbeatInterval), &m.revokedKeyCount
	if committed.Author == ExpiryAuthor {
		if keyCount = &m.expiredKeyCount; m.findCommitTime(committed.Index) < promised {
			m.Fatalf("lease %d expired at %v, before %v", record.ID, m.findCommitTime(committed.Index), promised)
		}
	} else if committed.Author != "admin" && committed.Author != record.Owner {
		m.Fatalf("token %q revoked a lease of token %q", committed.Author, record.Owner)
	}
	delete(m.promisedUntil, record.ID)
	if committed.Staged != nil {
		m.stagedEndCount++
	}
	for item := range committed.Before.Scan(kv.User, kv.Range{}) {
		_, remains := committed.After.GetItem(kv.User, item.Key)
		if remains == (item.LeaseID == record.ID) {
			m.Fatalf("after the end of lease %d, key %.20q with lease %d exists: %t", record.ID, item.Key, item.LeaseID,
				remains)
		} else if !remains {
			*keyCount++
		}
	}
}

func TestLeasesFollowTheirModel(t *testing.T) {
	testutil.SkipSimulationUnderRace(t)
	var expiredKeyCount, revokedKeyCount, stagedEndCount int
	for seed := range uint64(*leaseSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &leaseModel{
				harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 0)), term: 1,
				promisedUntil: map[int64]time.Duration{},
			}
			m.evaluationDuration, m.readsLateState = time.Duration(seed%3)*150*time.Millisecond, seed%2 == 0
			for range 400 {
				m.runStep()
			}
			m.isStalled = false
			m.runFor(15 * time.Second)
			if m.checkCommits(); countLeaseRecords(m.state) > 0 {
				t.Errorf("%d records of leases remain 15 s after the last renewal", countLeaseRecords(m.state))
			}
			expiredKeyCount, revokedKeyCount = expiredKeyCount+m.expiredKeyCount, revokedKeyCount+m.revokedKeyCount
			stagedEndCount += m.stagedEndCount
		})
	}
	if min(expiredKeyCount, revokedKeyCount, stagedEndCount) == 0 {
		t.Errorf("%d keys expired, %d were revoked and %d ends were staged, expected some of each", expiredKeyCount,
			revokedKeyCount, stagedEndCount)
	}
}

// The end of this lease is staged without its lock, so other writes change its keys between the evaluations.
func TestLargeLeaseEndsWhileItsKeysChange(t *testing.T) {
	testutil.SkipSimulationUnderRace(t)
	m := &leaseModel{harness: newHarness(t), promisedUntil: map[int64]time.Duration{}}
	m.evaluationDuration = 50 * time.Millisecond
	initial := attachOps(1, buildPuts(strings.Repeat("long", 500), 100, 1)...)
	m.expectCode(buildLeaseRequest("", 1, txn.MinLeaseTTL), "")
	m.writeOps(initial...)
	m.runFor(txn.MinLeaseTTL - 500*time.Millisecond)
	for step := 0; countLeaseRecords(m.state) > 0; step++ {
		if step == 100 {
			t.Fatalf("the lease remains at %v, expected its end at about %v", m.now, txn.MinLeaseTTL)
		}
		// The new keys are enough to sweep the index record of the deleted key, which then returns without a lease.
		key := initial[step].Key
		m.submitRequest(txn.Request{Ops: []kv.Op{{Kind: kv.Delete, Key: key}}})
		for batch := range 3 {
			prefix := fmt.Append(nil, "new/", step, "/", batch, "/")
			m.submitRequest(txn.Request{Ops: attachOps(1, buildPuts(string(prefix), 50, 1)...)})
			m.submitRequest(txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, prefix)}})
		}
		if step >= 3 {
			m.submitRequest(txn.Request{Ops: []kv.Op{{Key: initial[step-3].Key}}})
		}
		m.runFor(30 * time.Millisecond)
	}
	if m.checkCommits(); m.stagedEndCount != 1 {
		t.Errorf("%d ends were staged, expected 1", m.stagedEndCount)
	}
}

func TestRenewalsAreNotLoggedAndOutlastElections(t *testing.T) {
	const leaseCount, ttl = 700, 5 * time.Second // A new leader loads them in several batches.
	h := newHarness(t)
	for id := range int64(leaseCount) {
		h.submitRequest(buildLeaseRequest(writerSecret, id+1, ttl))
		h.submitRequest(txn.Request{Ops: attachOps(id+1, blocktest.Put(fmt.Sprint("app/", id), ""))})
	}
	h.runFor(time.Second)
	index, blockCount := h.state.Position().Index, len(h.log)
	for range 10 {
		for id := range int64(leaseCount) {
			if answer := h.renewLease(writerSecret, id+1); answer.TTL != ttl {
				t.Fatalf("renewal of lease %d = %+v, expected a ttl of %v", id+1, answer, ttl)
			}
		}
		h.runFor(time.Second)
	}
	added := len(h.log) - blockCount
	if h.state.Position().Index != index || added > int(10*time.Second/heartbeatInterval) {
		t.Fatalf("renewals moved the index from %d to %d in %d blocks", index, h.state.Position().Index, added)
	}
	h.now += time.Hour
	h.electLeader(2)
	if h.runFor(ttl + lease.ElectionGrace); len(h.listItems("app/")) != leaseCount {
		t.Fatalf("%d keys remain a ttl after the election, expected %d", len(h.listItems("app/")), leaseCount)
	}
	if h.runFor(time.Second); len(h.listItems("app/"))+countLeaseRecords(h.state) > 0 {
		t.Errorf("%d keys and %d records remain, expected none", len(h.listItems("app/")), countLeaseRecords(h.state))
	}
}

func TestAWriteWithoutALeaseDetachesItsKey(t *testing.T) {
	prefix, put := []byte("app/"), blocktest.Put("app/key", "same")
	apply := func(ops ...kv.Op) txn.Request {
		return txn.Request{
			Publication: &txn.Publication{Prefix: prefix, IsComplete: true},
			Ops:         buildRuleSetOps(prefix, ops...),
		}
	}
	for name, requests := range map[string][]txn.Request{
		"put":            {{Ops: []kv.Op{put}}},
		"put with a ttl": {{Ops: []kv.Op{buildExpiringPut("app/key", time.Hour)}}},
		"replacement":    {{Ops: []kv.Op{kv.ReplacePrefix(prefix), put}}},
		"another lease":  {buildLeaseRequest("", 2, time.Hour), {Ops: attachOps(2, put)}},
		"apply":          {apply(put)},
		"rollback":       {apply(blocktest.Put("app/key", "other")), buildRollback(txn.PreviousVersion, false)},
	} {
		h := newHarness(t)
		h.expectCode(buildLeaseRequest("", 1, time.Hour), "")
		h.writeOps(attachOps(1, put)...)
		for _, request := range requests {
			h.expectCode(request, "")
		}
		h.expectCode(buildLeaseRequest("", 1, 0), "")
		if items := h.listItems("app/"); len(items) != 1 || items[0].LeaseID == 1 {
			t.Errorf("%s: items = %+v, expected one without lease 1", name, items)
		}
	}
}

func TestLeasesAndRules(t *testing.T) {
	h := newHarness(t)
	h.expectCode(buildLeaseRequest(writerSecret, 1, time.Hour), "")
	h.writeOps(slices.Concat(buildPuts("app/guarded/", 10, 1), attachOps(1, blocktest.Put("app/frozen/a", ""),
		blocktest.Put("app/set/a", "")))...)
	markIndex := h.writeOps(versions.BuildMarkOp([]byte("app/set/")),
		system.Freezes.Put("app/frozen/", system.Freeze{Prefix: "app/frozen/"}),
		system.Guards.Put("app/guarded/", system.Guard{Prefix: "app/guarded/", MaxDeletePercent: new(20)})).Index
	for _, refused := range [][]kv.Op{
		{blocktest.Put("app/frozen/b", "")}, {blocktest.Put("app/set/b", "")}, buildPuts("app/guarded/", 10, 1),
	} {
		h.expectCode(txn.Request{Token: writerSecret, Ops: attachOps(1, refused...)}, errcode.GuardFailed)
	}
	h.expectCode(txn.Request{Ops: attachOps(1, blocktest.Put("other/a", ""))}, errcode.Forbidden)
	h.expectCode(buildLeaseRequest(writerSecret, 1, 0), "")
	past, err := listVersion(h.state, kv.PrefixRange([]byte("app/set/")), markIndex)
	if len(h.listItems("app/")) != 10 || len(past) != 1 {
		t.Errorf("%d keys remain, and the version before has %d, %v; expected 10 and 1", len(h.listItems("app/")),
			len(past), err)
	}
}

func TestLeaseKeysAreBounded(t *testing.T) {
	h := newHarnessWithLimit(t, 0)
	h.expectCode(buildLeaseRequest("", 1, txn.MaxLeaseTTL), "")
	for round := range 50 { // Keys that have come and gone do not count, and do not pile up.
		h.writeOps(append(attachOps(1, buildPuts(fmt.Sprint("app/", round, "/"), 10, 1)...),
			kv.DeletePrefix(kv.User, fmt.Append(nil, "app/", round-1, "/")))...)
	}
	if count := countLeaseRecords(h.state); count > 100 {
		t.Errorf("%d records for a lease of 10 keys", count)
	}
	h.writeOps(attachOps(1, buildPuts("app/many/", txn.MaxLeaseKeyCount-10, 1)...)...)
	h.expectCode(txn.Request{Ops: attachOps(1, blocktest.Put("app/more", ""))}, errcode.TooLarge)
	result := h.expectCode(buildLeaseRequest("", 1, 0), "")
	if before := h.findTransaction(result.Index).Before; len(h.listItems(""))+countLeaseRecords(h.state) > 0 ||
		len(slices.Collect(before.Scan(kv.User, kv.Range{}))) != txn.MaxLeaseKeyCount {
		t.Errorf("one revocation did not delete all %d keys and their records", txn.MaxLeaseKeyCount)
	}
}
