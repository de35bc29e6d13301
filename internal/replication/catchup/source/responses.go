package source

import (
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
)

// logReadSize bounds what is read beyond the end of a requested span.
const logReadSize = 128 << 10

func (s *Server) buildOffer(request protocol.Request) protocol.Offer {
	local, stored := s.config.Applier.GetState(), s.config.Store
	offer := protocol.Offer{
		Head: local.Head, BytesPerSecond: s.getOfferedRate(), Checkpoint: s.checkpoints.getNewestCheckpoint(),
	}
	if offer.Checkpoint == (protocol.CheckpointSummary{}) {
		s.recordIfUnreadable(stored.GetCertificateSequence())
	}
	target := s.target.Load()
	if target != nil && !request.OmitsTarget() && target.Position.Compare(offer.Checkpoint.Position) > 0 {
		offer.Checkpoint = *target
	}
	untrusted := s.FindLastUntrustedBlock()
	if offer.Checkpoint.Position.Compare(untrusted) < 0 {
		offer.Checkpoint = protocol.CheckpointSummary{}
	}
	if request.IsSearch() && request.History == local.Head.History && local.History > request.History {
		// Every state of the later history may be lost, and the vouch then continues from this one.
		local.History = request.History
		local.Log = block.Spans{{First: stored.FirstSequence(), Last: local.Head.Sequence}}
	}
	if local.History == request.History {
		for i := 0; i < len(local.Log) && untrusted.History == local.History; i++ {
			local.Log[i].First = max(local.Log[i].First, untrusted.Sequence+1)
		}
		unreadable := block.Spans{s.FindUnreadableSpan()}
		for _, span := range block.MergeSpans(local.Log) {
			offer.Log = append(offer.Log, unreadable.ListGaps(span)...)
		}
		offer.SkippedLogBytes = uint64(max(0,
			stored.LogSizeFrom(request.Span.First)-stored.LogSizeFrom(offer.Checkpoint.Position.Sequence+1)))
	}
	if held := s.checkpoints.findCheckpoint(request.Hash); held != nil {
		offer.Chunks = held.chunks
	}
	return offer
}

// The functions below return a successful response, or nil if the data is not here.

func (s *Server) buildCheckpointResponse(request protocol.Request) []byte {
	held := s.checkpoints.findCheckpoint(request.Hash)
	if held == nil {
		return nil
	}
	return protocol.AppendCheckpoint([]byte{byte(protocol.Succeeded)}, held.Checkpoint)
}

// buildTransfer needs info only for a difference.
func (s *Server) buildTransfer(request protocol.Request, info store.ChunkInfo) []byte {
	switch {
	case request.Kind == protocol.FetchLog:
		return s.buildLogResponse(request)
	case request.BaseIndex == 0:
		return s.buildChunkResponse(request.Hash)
	}
	response, err := s.config.Store.AppendDifference([]byte{byte(protocol.Succeeded)}, info, request.BaseIndex)
	if err != nil {
		return nil
	}
	return response
}

func (s *Server) buildChunkResponse(hash block.Hash) []byte {
	file, err := s.config.Store.OpenChunk(hash)
	if err != nil {
		return nil
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil {
		return nil
	}
	response := make([]byte, 1+stat.Size())
	response[0] = byte(protocol.Succeeded)
	if _, err := file.ReadAt(response[1:], 0); err != nil {
		return nil
	}
	return response
}

func (s *Server) buildLogResponse(request protocol.Request) []byte {
	const maxLengthPrefixSize = 4
	var served []*block.Block
	size := 1
	for next := request.Span.First; next <= request.Span.Last && size < protocol.LogResponseSize; {
		blocks := s.config.Applier.ReadBlocks(request.History, next, logReadSize)
		if len(blocks) == 0 || blocks[0].History != request.History {
			s.recordIfUnreadable(next)
			break
		}
		for i := 0; i < len(blocks) && next <= request.Span.Last && size < protocol.LogResponseSize; i++ {
			served, size, next = append(served, blocks[i]), size+maxLengthPrefixSize+len(blocks[i].Bytes()), next+1
		}
	}
	if len(served) == 0 {
		return nil
	}
	response := append(make([]byte, 0, size), byte(protocol.Succeeded))
	for _, appended := range served {
		response = wire.AppendBytes(response, appended.Bytes())
	}
	return response
}
