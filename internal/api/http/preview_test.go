package http

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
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
