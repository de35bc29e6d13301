package gossip

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestReplicaCannotInventAConfirmation(t *testing.T) {
	testutil.ExpectFailure(t, "a stolen replica key can make other nodes understate their staleness", func() error {
		core, old := newTestCore(peer.Replica), sealBlocks(1)[0]
		core.HandleDatagram(time.Second, testPeer, encodeOnlyShard(old))
		core.NoteApplied(time.Hour, old.Position())
		invented := reply{nonce: core.prober.nextNonce, confirmed: old.Position()}
		core.prober.sendProbe(core.getNeighbor(testPeer))
		core.HandleDatagram(time.Hour, testPeer, appendReply(nil, &invented))
		if staleness, isKnown := core.Staleness(time.Hour); isKnown && staleness < time.Minute {
			return fmt.Errorf("staleness = %v an hour after the last signed block", staleness)
		}
		return nil
	})
}
