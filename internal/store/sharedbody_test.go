package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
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
	requireEqual(t, "body without a request", s.generation.Load().recent.getSlot(s.Head().Sequence).Load(), nil)
	for number, body := range bodies {
		requireEqual(t, "retained key", body.Transactions[0].Ops[0].Key, formatNumberedKey(number))
	}
}

func TestLiveBlocksEqualThoseOfTheLog(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	for number := range 2 * recentBlockCount {
		value := make([]byte, 100)
		if number == recentBlockCount+2 {
			value = make([]byte, 2*maxRecentSize)
		}
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(value) // It never fails.
		applyOps(t, s, chain, []kv.Op{{Kind: kv.Put, Key: formatNumberedKey(number), Value: value}}, false)
		isKept := s.generation.Load().recent.getSlot(s.Head().Sequence).Load() != nil
		requireEqual(t, "whether the head is in memory", isKept, number > 0)
		for from := uint64(1); from <= s.Head().Sequence+1; from++ {
			for _, maxBytes := range []int{1, 1000, maxRecentSize} {
				expected, err := s.ReadBlocks(from, maxBytes)
				requireNoError(t, err)
				actual, err := s.ReadLiveBlocks(from, maxBytes)
				requireNoError(t, err)
				isEqual := func(a, b *block.Block) bool { return bytes.Equal(a.Bytes(), b.Bytes()) }
				requireEqual(t, "whether the blocks are equal", slices.EqualFunc(actual, expected, isEqual), true)
			}
		}
	}
}

func TestDeferredNotificationFollowsTheLastBlock(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	isClosed := func(changed <-chan struct{}) bool {
		select {
		case <-changed:
			return true
		default:
			return false
		}
	}
	before, notify := s.Changed(), s.DeferNotifications()
	applyOps(t, s, chain, buildRunOps(kv.Put, 0, 1), false)
	between := s.Changed()
	applyOps(t, s, chain, buildRunOps(kv.Put, 1, 2), false)
	requireEqual(t, "head", s.Head().Sequence, 2)
	requireEqual(t, "an early notification", isClosed(before) || isClosed(between), false)
	notify()
	after := s.Changed()
	requireEqual(t, "the notification", isClosed(before) && isClosed(between) && !isClosed(after), true)
	applyOps(t, s, chain, buildRunOps(kv.Put, 2, 3), false)
	requireEqual(t, "the next notification", isClosed(after), true)
}
