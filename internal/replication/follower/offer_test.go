package follower

import (
	"errors"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/store"
)

type refusingVerifier struct{}

func (refusingVerifier) VerifyBlock(*block.Block) error { return errors.New("the signer is unknown") }

func TestOfferIsTakenOnlyIfItIsSignedAndContinuesTheLog(t *testing.T) {
	sealChain := func(value string) (blocks []*block.Block) {
		for chain := blocktest.NewChain(); len(blocks) < 3; {
			blocks = append(blocks, chain.SealOps(blocktest.Put("key", value)))
		}
		return blocks
	}
	own, foreign := sealChain("own"), sealChain("foreign")
	local, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	defer local.Close()
	target, err := applier.Open(applier.Config{Store: local, Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	defer target.Close()
	testutil.RequireNoError(t, local.Apply(own[0]))
	for _, row := range []struct {
		name              string
		verifier          block.Verifier
		offered, expected *block.Block
	}{
		{"foreign", blocktest.Key{}, foreign[1], own[0]},
		{"gap", blocktest.Key{}, own[2], own[0]},
		{"unsigned", refusingVerifier{}, own[1], own[0]},
		{"next", blocktest.Key{}, own[1], own[1]},
	} {
		response, _ := AcceptOffer(wire.AppendBytes(nil, row.offered.Bytes()), local, target, row.verifier)
		if local.Head() != row.expected.Position() || (len(response) > 0) != (row.offered == row.expected) {
			t.Errorf("%s: head = %+v with response %x, expected %+v", row.name, local.Head(), response,
				row.expected.Position())
		}
	}
}
