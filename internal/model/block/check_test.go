package block_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestCheckerRefusesExactlyWhatANodeRefuses(t *testing.T) {
	buildBody := func(transaction block.Transaction) block.Body {
		transaction.Modifies = true
		return block.Body{Transactions: []block.Transaction{transaction}}
	}
	buildOpBody := func(op kv.Op) block.Body { return buildBody(block.Transaction{Ops: []kv.Op{op}}) }
	key, value := []byte("key"), make([]byte, block.MaxBodySize)
	fragment := block.Fragment{StagingID: 1, Ops: []kv.Op{{Key: key}}}
	stage, abort := block.Body{Fragments: []block.Fragment{fragment}}, block.Body{AbortedStagings: []uint64{1}}
	commit := buildBody(block.Transaction{
		Staged: &block.StagedReference{ID: 1, FragmentCount: 1, Hash: fragment.ExtendHash(block.Hash{})},
	})
	for name, test := range map[string]struct {
		bodies  []block.Body
		isValid bool
	}{
		"large body":        {[]block.Body{buildOpBody(kv.Op{Key: key, Value: value[64:]})}, true},
		"oversized body":    {[]block.Body{buildOpBody(kv.Op{Key: key, Value: value})}, false},
		"unknown kind":      {[]block.Body{buildOpBody(kv.Op{Key: key, Kind: kv.Restate + 1})}, false},
		"private space":     {[]block.Body{buildOpBody(kv.Op{Key: key, Space: kv.System + 1})}, false},
		"complete staging":  {[]block.Body{stage, commit}, true},
		"unknown staging":   {[]block.Body{commit}, false},
		"extended staging":  {[]block.Body{stage, stage, commit}, false},
		"aborted staging":   {[]block.Body{stage, abort, commit}, false},
		"committed staging": {[]block.Body{stage, commit, commit}, false},
	} {
		var checker block.Checker
		var checkErr, applyErr error
		state := blocktest.NewState()
		for _, body := range test.bodies {
			draft := block.NewDraft(state.Position(), 1, block.NewStamp(0, 0), &body)
			checkErr = checker.CheckDraft(draft)
			state, _, applyErr = state.ApplyBlock(draft.Seal(state.Position().Hash, blocktest.Key{}))
		}
		if (checkErr == nil) != test.isValid || (applyErr == nil) != test.isValid {
			t.Errorf("%s: check error = %v, apply error = %v, expected isValid=%t",
				name, checkErr, applyErr, test.isValid)
		}
	}
}
