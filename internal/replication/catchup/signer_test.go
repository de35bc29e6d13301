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
