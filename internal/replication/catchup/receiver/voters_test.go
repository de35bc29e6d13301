package receiver

import (
	"bytes"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

// The other replicas supply a steady log, but never a chunk.
func TestPartitionGrowsUntilVoterHasSuppliedAll(t *testing.T) {
	const replicaCount, chunkCount, chunkSize = 64, 256, 1 << 20
	s := newScript(append(listReplicas("near", replicaCount-1), peer.Info{Name: "voter", Role: peer.Voter})...)
	s.editOffer("voter", func(offer *protocol.Offer) { offer.Chunks = bytes.Repeat([]byte{0xff}, chunkCount/8) })
	installation := &Installation{Target: summarizeCheckpoint(0)}
	installation.Target.Size = chunkCount * chunkSize
	for index := range chunkCount {
		installation.MissingChunks = append(installation.MissingChunks,
			Chunk{Hash: block.Hash{byte(index)}, Size: chunkSize, Index: index})
	}
	s.core.SetInstallation(installation)
	runUntil := func(end time.Duration) (importedCount int) {
		for s.now < end {
			next := s.local.Log.GetLast().Last + 2
			s.local.Log = append(s.local.Log, block.Span{First: next, Last: next})
			s.advanceBy(TickInterval)
			for _, action := range s.listPending() {
				if action.Request.Kind == protocol.FetchLog {
					s.deliverLog(action)
				} else {
					s.finishAction(action, Result{Bytes: chunkSize})
				}
			}
		}
		return chunkCount - len(s.core.missing.chunks)
	}
	if count, limit := runUntil(3*partitionDoublingTime), 4*chunkCount/replicaCount+2; count == 0 || count > limit {
		t.Errorf("imported %d chunks after two doublings, expected 1 to %d", count, limit)
	}
	if count := runUntil(8 * partitionDoublingTime); count != chunkCount {
		t.Errorf("imported %d chunks after seven doublings, expected all %d", count, chunkCount)
	}
}
