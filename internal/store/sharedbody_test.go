package store

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestDecodedBodiesAreSharedAndSurviveLaterBlocks(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	decodeBody := func(sequence uint64) *block.Body {
		logged, err := s.generation.Load().readBlock(sequence)
		requireNoError(t, err)
		body, err := s.DecodeBody(logged)
		requireNoError(t, err)
		return body
	}
	const blockCount = 4
	var bodies []*block.Body
	for number := range blockCount {
		applyOps(t, s, chain, buildRunOps(kv.Put, number, number+1), false)
		bodies = append(bodies, decodeBody(s.Head().Sequence))
		requireEqual(t, "whether the body is shared", decodeBody(s.Head().Sequence) == bodies[number], number > 0)
	}
	earlier := decodeBody(s.Head().Sequence - 1)
	requireEqual(t, "key before the head", earlier.Transactions[0].Ops[0].Key, formatNumberedKey(blockCount-2))
	for range recentBlockCount + 1 {
		applyOps(t, s, chain, buildRunOps(kv.Put, 100, 101), false)
	}
	requireEqual(t, "body without a request", s.generation.Load().recent.getSlot(s.Head().Sequence).Load().body, nil)
	for number, body := range bodies {
		requireEqual(t, "retained key", body.Transactions[0].Ops[0].Key, formatNumberedKey(number))
	}
}
