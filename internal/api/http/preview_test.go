package http

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestRuleSetCheckIsChargedForItsOperations(t *testing.T) {
	const budgetSize, opCount = 1 << 20, 5000
	f := newFixture(t)
	f.Service.Budget.Reads = budget.NewShare(budget.Tier{MaxSize: budgetSize, Capacity: budgetSize})
	checkRuleSet := func(status int, members, ops string) {
		t.Helper()
		f.expectResponse(servicetest.AdminToken,
			`POST /v1/ruleset/check {"rule_set":{"prefix":"k/"`+members+`},"ops":[`+ops+`]}`, status, "")
	}
	const op = `{"op":"delete","key":"k/a"}`
	checkRuleSet(http.StatusOK, `,"complete":true`, op)
	checkRuleSet(http.StatusRequestEntityTooLarge, "", strings.Repeat(op+",", opCount)+op)

	puts := make([]kv.Op, opCount)
	for i := range puts {
		puts[i] = blocktest.Put(fmt.Sprint("k/", i), "")
	}
	f.CommitOps(puts...)
	checkRuleSet(http.StatusRequestEntityTooLarge, `,"complete":true`, op)
	checkRuleSet(http.StatusOK, "", op)
	if size := f.Service.Budget.Reads.ReservedBytes.Load(); size != 0 {
		t.Errorf("%d bytes stay reserved, expected 0", size)
	}
}

func TestTransactionIsChargedForItsOperations(t *testing.T) {
	const largeSize = 4 << 20
	f := newFixture(t)
	share := budget.NewShare(budget.Tier{MaxSize: budget.SmallSize, Capacity: budget.SmallSize},
		budget.Tier{MaxSize: largeSize, Capacity: largeSize})
	f.Service.Budget.Writes = share
	for _, test := range []struct{ opCount, valueSize int }{{1, 20_000}, {1000, 0}, {5000, 0}, {20_000, 0}} {
		op := `{"op":"put","key":"k","value":"` + strings.Repeat("v", test.valueSize) + `"}`
		body := `{"ops":[` + strings.Repeat(op+",", test.opCount-1) + op + `]}`
		x := exchange{
			service: f.Service, caller: f.Admin, access: AccessWriter, writer: httptest.NewRecorder(),
			request: httptest.NewRequest(http.MethodPost, "/v1/txn", strings.NewReader(body)),
		}
		_, _, err := x.readTxn(maxTxnBodySize)
		expected := int64(min(len(body)+test.opCount*budget.OpMemory, largeSize))
		if actual := share.ReservedBytes.Load(); err != nil || actual != expected {
			t.Errorf("%+v: reserved %d bytes with error %v, expected %d", test, actual, err, expected)
		}
		x.reservation.Release()
	}
}

func TestCompleteRuleSetNeedsConfirmationOfATruncatedInput(t *testing.T) {
	f := newFixture(t)
	f.CommitOps(blocktest.Put("k/a", "1"), blocktest.Put("k/b", "1"), blocktest.Put("k/c", "1"))
	publish := func(members string, status int) {
		t.Helper()
		f.expectResponse(servicetest.AdminToken, `POST /v1/txn {"rule_set":{"prefix":"k/","complete":true`+members+
			`},"ops":[{"op":"put","key":"k/a","value":"1"}]}`, status, "")
	}
	const refused = http.StatusUnprocessableEntity
	publish("", refused)
	publish(`,"restored_index":1`, refused)
	publish(`,"restored_index":1,"confirmed":{"loss":true}`, http.StatusOK)
}

// A node of release 40c47cac forwards the request without an Intent, and such a leader stores the digest of that.
func TestCompleteRuleSetHasTheDigestOfEarlierReleases(t *testing.T) {
	f, prefix := newFixture(t), []byte("k/")
	forwarded := &txn.Request{
		ID: "first", Publication: &txn.Publication{Prefix: prefix, IsComplete: true},
		Ops: []kv.Op{kv.DeletePrefix(kv.User, prefix), blocktest.Put("k/a", "1"), versions.BuildMarkOp(prefix)},
	}
	if actual, expected := forwarded.AddDefaultIntent().Digest(), forwarded.Digest(); actual != expected {
		t.Errorf("digest with the default intent = %x, expected %x", actual, expected)
	}
	_, err := f.Service.Write(t.Context(), f.Admin, forwarded)
	testutil.RequireNoError(t, err)
	f.expectResponse(servicetest.AdminToken, `POST /v1/txn {"request_id":"first","rule_set":{"prefix":"k/",`+
		`"complete":true},"ops":[{"op":"put","key":"k/a","value":"1"}]}`, http.StatusOK, "")
}
