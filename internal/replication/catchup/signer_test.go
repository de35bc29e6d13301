package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

type switchableVerifier struct{ isTrusted atomic.Bool }

func (v *switchableVerifier) VerifyBlock(*block.Block) error {
	if v.isTrusted.Load() {
		return nil
	}
	return block.ErrUntrustedSigner
}

func TestSourceOfAnUntrustedSignerIsSoonAskedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
		source, verifier := cluster.addNode(peer.Voter), new(switchableVerifier)
		cluster.commitWrites(100)
		cluster.verifier = verifier
		receiver := cluster.addNode(peer.Replica)
		receiver.useSources(source)
		cluster.commitWrites(1)
		time.Sleep(5 * time.Second)
		if receiver.Stats().Receiver.InvalidResponses == 0 {
			t.Fatal("no response was rejected")
		}
		verifier.isTrusted.Store(true)
		time.Sleep(10 * time.Second)
		if head := receiver.store.Head(); head != cluster.chain.Head {
			t.Errorf("head = %v, expected %v", head, cluster.chain.Head)
		}
	})
}

// retiringVerifier trusts no block up to lastUntrusted.
type retiringVerifier struct{ lastUntrusted uint64 }

func (v retiringVerifier) VerifyBlock(signed *block.Block) error {
	if signed.Sequence <= v.lastUntrusted {
		return block.ErrUntrustedSigner
	}
	return nil
}

func TestLogOfARetiredAuthorityIsPassedByANewCheckpoint(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
		source := cluster.addNode(peer.Voter)
		cluster.commitWrites(10)
		cluster.commitCheckpoint(source)
		cluster.commitWrites(10)
		cluster.verifier = retiringVerifier{lastUntrusted: cluster.chain.Head.Sequence}
		receiver := cluster.addNode(peer.Replica)
		receiver.useSources(source)
		cluster.commitWrites(1)
		time.Sleep(20 * time.Second)
		if !receiver.Progress().NeedsNewCheckpoint {
			t.Fatal("the receiver needs no new checkpoint")
		}
		cluster.commitCheckpoint(source)
		time.Sleep(10 * time.Second)
		if head := receiver.store.Head(); head != cluster.chain.Head || receiver.Progress().NeedsNewCheckpoint {
			t.Errorf("head = %v with progress %+v, expected %v", head, receiver.Progress(), cluster.chain.Head)
		}
	})
}
