package service

import (
	"cmp"
	"context"
	"io"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
)

// ArchiveRequest asks for the log after a position, or for a checkpoint at or after it.
type ArchiveRequest struct {
	History, Sequence uint64
	IsCheckpoint      bool
	// MaySkip lets the log start at a later block, if the node lacks the next one.
	MaySkip bool
	// FirstChunk, if set, selects the oldest checkpoint instead of the newest, from that chunk on.
	FirstChunk *uint64
}

// ServeArchiver writes the frames that answer request, for a caller that may take a backup. It returns an error
// only if it has written nothing.
func (s *Service) ServeArchiver(ctx context.Context, caller *Caller, request ArchiveRequest, output io.Writer) error {
	err := cmp.Or(caller.CheckBackup(), checkUnscoped(s.store.GetScope(), "all data, which an archive needs"))
	switch {
	case err != nil:
		return err
	case s.source == nil:
		return errcode.New(errcode.NotFound, "this node serves no archiver")
	case s.draining.Err() != nil:
		return errDraining
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.draining, func() { cancel(errDraining) })()
	position := block.Position{History: request.History, Sequence: request.Sequence}
	if checked := (archiveWriter{s, caller, output}); request.IsCheckpoint {
		err = s.source.ServeArchiveCheckpoint(ctx, position, request.FirstChunk, checked)
	} else {
		err = s.source.ServeArchiveLog(ctx, position, request.MaySkip, checked)
	}
	if err != nil {
		_ = follower.WriteError(output, err) // It fails only if the archiver has disconnected.
	}
	return nil
}

// archiveWriter is authorizedWriter for an archiver. That gets no block after the revocation of its token, and no
// filtered one if this node becomes a scoped follower.
type archiveWriter struct {
	service *Service
	caller  *Caller
	output  io.Writer
}

func (w archiveWriter) Write(data []byte) (int, error) {
	if err := w.service.CheckCaller(w.caller); err != nil {
		return 0, err
	} else if w.service.IsScoped() {
		return 0, errcode.New(errcode.NotStored, "the node has become a scoped follower")
	}
	return w.output.Write(data)
}
