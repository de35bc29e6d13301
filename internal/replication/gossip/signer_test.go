package gossip

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestUntrustedSignerDoesNotBanTheSender(t *testing.T) {
	blocks := sealBlocks(3)
	core := newTestCore(peer.Replica)
	core.config.OpenBlock = func(encoded []byte) (*block.Block, error) {
		if !bytes.Equal(encoded, blocks[2].Bytes()) {
			return nil, block.ErrUntrustedSigner
		}
		return blocks[2], nil
	}
	for _, received := range slices.Concat(blocks[:2], blocks) {
		core.HandleDatagram(0, testPeer, encodeOnlyShard(received))
	}
	if stats := core.Stats(); stats.InvalidBlocks != 4 || stats.PeersBanned != 0 || stats.BlocksReceived != 1 {
		t.Errorf("%d invalid blocks, %d banned peers and %d received blocks, expected 4, 0 and 1",
			stats.InvalidBlocks, stats.PeersBanned, stats.BlocksReceived)
	}
}

func TestSenderOfAnUntrustedBlockIsBannedOnceAVerifiedOneDiffers(t *testing.T) {
	genuine, forged := sealBlocks(1)[0], blocktest.NewChain().SealOps(blocktest.Put("key", "forged"))
	core, honestPeer := newTestCore(peer.Replica), peer.Info{Name: "honest", Role: peer.Replica}
	core.getNeighbor(honestPeer).solicitedUntil = never
	core.config.OpenBlock = func(encoded []byte) (*block.Block, error) {
		if !bytes.Equal(encoded, genuine.Bytes()) {
			return nil, block.ErrUntrustedSigner
		}
		return genuine, nil
	}
	core.HandleDatagram(0, testPeer, encodeOnlyShard(forged))
	core.HandleDatagram(0, honestPeer, encodeOnlyShard(genuine))
	if core.getNeighbor(testPeer).bannedUntil <= 0 || core.Stats().PeersBanned != 1 {
		t.Errorf("%d banned peers, expected only the sender of the forged block", core.Stats().PeersBanned)
	}
}
