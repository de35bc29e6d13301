package blocktest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/undo"
)

// State is the immutable reference model of a store.
type State struct {
	kvtest.Model
	position block.Position
	stamp    block.Stamp
	term     uint64
	stagings map[uint64]staging
}

type staging struct {
	reference block.StagedReference
	ops       []kv.Op
	pending   []byte
}

// NewState returns the empty State at block.Origin.
func NewState() State { return State{position: block.Origin} }

// Position returns the position after the last applied block.
func (s State) Position() block.Position { return s.position }

// StartHistory returns s at the first position of another history.
func (s State) StartHistory(position block.Position) State {
	s.position = position
	return s
}

// Time returns the Time of the last applied block.
func (s State) Time() int64 { return s.stamp.Time }

// Elapsed returns the Elapsed of the last applied block.
func (s State) Elapsed() int64 { return s.stamp.Elapsed }

// Stamp returns the Stamp of the last applied block.
func (s State) Stamp() block.Stamp { return s.stamp }

// GetTime returns Time and Elapsed.
func (s State) GetTime() kv.Instant { return kv.Instant{Wall: s.Time(), Elapsed: s.Elapsed()} }

// CountOpenStagings returns the number of stagings that are neither committed nor aborted.
func (s State) CountOpenStagings() int { return len(s.stagings) }

// AppliedTransaction is a transaction whose Ops include its staged operations, and have no undo references.
type AppliedTransaction struct {
	block.Transaction
	Before, After kvtest.Model
}

// ApplyBlock returns the state after next, and the transactions of next.
func (s State) ApplyBlock(next *block.Block) (State, []AppliedTransaction, error) {
	body, err := next.DecodeBody()
	if err != nil {
		return State{}, nil, err
	}
	if !next.Follows(s.position) {
		return State{}, nil, fmt.Errorf("block %d does not follow block %d", next.Sequence, s.position.Sequence)
	}
	stagings := map[uint64]staging{}
	if next.Term == s.term {
		maps.Copy(stagings, s.stagings)
	}
	for _, fragment := range body.Fragments {
		stagings[fragment.StagingID] = stagings[fragment.StagingID].addFragment(fragment)
	}
	var applied []AppliedTransaction
	for _, transaction := range body.Transactions {
		if staged := transaction.Staged; staged != nil {
			if expected := stagings[staged.ID].reference; *staged != expected {
				return State{}, nil, fmt.Errorf("block %d commits staging %+v, expected %+v", next.Sequence, *staged,
					expected)
			}
			transaction.Ops = slices.Concat(stagings[staged.ID].ops, transaction.Ops)
			delete(stagings, staged.ID)
		}
		if transaction.Ops, err = resolveUndoReferences(s.Model, &transaction); err != nil {
			return State{}, nil, err
		}
		after := s.ApplyOps(transaction.Index, transaction.Ops)
		applied, s.Model = append(applied, AppliedTransaction{Transaction: transaction, Before: s.Model, After: after}),
			after
	}
	for _, id := range body.AbortedStagings {
		delete(stagings, id)
	}
	return State{
		Model: s.Model, position: next.Position(), stamp: next.Stamp, term: next.Term, stagings: stagings,
	}, applied, nil
}

// resolveUndoReferences returns the operations of transaction with a record in place of each reference.
func resolveUndoReferences(before kvtest.Model, transaction *block.Transaction) (ops []kv.Op, err error) {
	isReference := func(op kv.Op) bool { return undo.IsReference(op.Space, op.Key, op.Value) }
	if !slices.ContainsFunc(transaction.Ops, isReference) {
		return transaction.Ops, nil
	}
	ops, after := slices.Clone(transaction.Ops), before.ApplyOps(transaction.Index, transaction.Ops)
	for i := 0; i < len(ops) && err == nil; i++ {
		if isReference(ops[i]) {
			ops[i].Value, err = undo.ResolveReference(ops[i].Value, transaction.Index, before, after, nil)
		}
	}
	return ops, err
}

func (s staging) addFragment(fragment block.Fragment) staging {
	ops, pending := fragment.Assemble(slices.Clip(s.pending))
	return staging{ops: slices.Concat(s.ops, ops), pending: pending, reference: block.StagedReference{
		ID: fragment.StagingID, FragmentCount: s.reference.FragmentCount + 1,
		Hash: fragment.ExtendHash(s.reference.Hash),
	}}
}
