package resp

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
)

// flushSize is the size of the pending replies at which a pipeline pauses to send them.
const flushSize = 48 << 10

// session is the protocol state of one connection. It performs no socket I/O and
// is not safe for concurrent use.
type session struct {
	server *Server
	parser parser
	reply  replyWriter
	// caller is nil until a connection that needs a token has authenticated.
	caller  *service.Caller
	options service.ReadOptions
	// readShare is the memory budget of reads, as caller may use it.
	readShare *budget.Share
	// writeMemory covers the buffers of writes; see useShare.
	writeMemory budget.Reservation
	// read is shared by the commands of one call of executeRequests. All of them
	// were received before it was opened.
	read       service.Read
	isReadOpen bool
	// readCount counts the reads. openReadNumber is that count while one is open, and otherwise 0.
	readCount      uint64
	openReadNumber atomic.Uint64
	// scanContext ends the long scans of read; see hangupDetector.
	scanContext context.Context
	endScans    context.CancelFunc
	// isClosing closes the connection after the pending replies.
	isClosing bool
	// quickCommandCount counts the commands since the last one that was not quick.
	quickCommandCount int
	// mustNotWait is set while an event loop drives the session.
	mustNotWait bool
	// isTracking is set by CLIENT TRACKING, and cachesNextReply by CLIENT CACHING.
	isTracking, cachesNextReply bool
	// multi is nil outside a MULTI block.
	multi *multiBlock
	// writes is empty or paused between calls of executeRequests. Its replies precede any later one.
	writes writeQueue
	// hasUnawaitedWrite is set from a commit until waitForLocalApply.
	hasUnawaitedWrite bool
	// commandName is that of the running command. It points into the input.
	commandName []byte
	// sharedCaller lets another goroutine see caller once that has a token.
	sharedCaller atomic.Pointer[service.Caller]
	// options.MinIndex is at least lastWriteIndex, and the requestedMinIndex of EPILOG.MININDEX.
	lastWriteIndex, requestedMinIndex uint64
	id                                int64
	name                              string
	keyBuffer                         []byte
	// writeGaps covers the writes before lastWriteIndex whose loss is unknown or unreported.
	writeGaps []writeGap
}

func (s *Server) newSession() *session {
	created := &session{
		server: s, id: s.inheritedID.Load() + s.acceptedCount.Add(1), reply: replyWriter{buffer: s.newBuffer()},
		readShare: s.service.Budget.Reads,
	}
	created.scanContext, created.endScans = context.WithCancel(s.ctx)
	created.parser.selectShare = created.selectShare
	if s.config.IsUnixSocket {
		created.caller = service.LocalReader
	} else if s.config.IsLoopback {
		created.caller = s.service.GetLoopbackCaller()
	}
	return created
}

// selectShare returns what the first request of input, which may be incomplete, is charged to.
func (s *session) selectShare(input []byte) *budget.Share {
	if s.caller == nil || s.caller.CheckWriter() != nil || !isWriteRequest(input) {
		return s.readShare
	}
	return s.getWriteShare()
}

func (s *session) getWriteShare() *budget.Share {
	return s.server.service.Budget.WriteBuffers.GetTokenShare(s.caller.Name())
}

func (s *session) releaseBuffers() {
	s.reply.discardAll()
	s.endMulti()
}

// executeRequests executes the complete requests at the start of input, until
// the replies reach flushSize or are charged to a budget, a flush of writes pauses, or slow commands have
// taken maxReplyDelay. Only sending replies reveals that the client has left. It returns the number of bytes consumed.
func (s *session) executeRequests(input []byte) (consumed int) {
	totalCount, startTime := 0, time.Now()
	s.useShare(&s.reply.buffer, s.readShare) // An event loop lends its buffer to each session in turn.
	for consumed < len(input) && !s.isClosing && len(s.reply.data) < flushSize {
		size, count := s.executeGets(input[consumed:])
		s.quickCommandCount += count
		if size == 0 {
			size, count = s.executeRequest(input[consumed:]), 1
			if size == 0 {
				break
			}
		}
		consumed += size
		totalCount += count
		if s.writes.isFull() && !s.flushWrites() {
			break
		}
		if s.reply.chargedSize > 0 {
			break // The next reply may belong to another share.
		}
		if s.quickCommandCount == 0 && len(s.reply.data) > 0 && time.Since(startTime) >= s.server.maxReplyDelay {
			break
		}
	}
	s.flushWrites()
	s.commandName = nil
	s.closeRead()
	s.parser.dropArguments()
	s.server.commandCount.Add(int64(totalCount))
	return consumed
}

// executeRequest returns 0 if the first request is incomplete or invalid, is
// not quick while mustNotWait is set, or follows writes that have paused.
func (s *session) executeRequest(input []byte) (consumed int) {
	size, err := s.parser.parseRequest(input)
	if err != nil && s.flushWrites() {
		s.failConnection(err)
	}
	arguments := s.parser.arguments
	if size == 0 || len(arguments) == 0 {
		return size
	}
	selected, err := findCommand(arguments)
	if (err != nil || selected.class != classWrite) && !s.flushWrites() {
		return 0
	}
	start := len(s.reply.data)
	s.quickCommandCount++
	if err != nil || !s.isQuick(selected.class) {
		s.quickCommandCount = 0
		if s.mustNotWait {
			return 0
		}
	}
	if s.cachesNextReply {
		s.cachesNextReply = false
		defer s.invalidateCachedReply()
	}
	switch {
	case err == nil && s.caller == nil && selected.class != classHandshake:
		err = redisError("NOAUTH Authentication required.")
	case s.multi != nil && (err != nil || selected.class != classMulti):
		err = s.queueCommand(selected, input[:size], err)
	case err == nil:
		err = s.runCommand(selected, arguments)
	}
	if err != nil && len(s.writes.commands) > 0 { // The failed command is a write, and has no reply yet.
		if !s.flushWrites() {
			return 0
		}
		start = len(s.reply.data)
	}
	s.finishReply(start, err)
	return size
}

// isQuick reports whether a command of class neither waits nor scans.
func (s *session) isQuick(class commandClass) bool {
	return s.caller != nil && (class == classLookup || class == classConnection || class == classMulti) &&
		!s.mustWaitToRead() &&
		(s.multi == nil || !s.multi.isWrite && len(s.multi.requests.data) <= busyReadSize)
}

func (s *session) mustWaitToRead() bool {
	return !s.isReadOpen &&
		(s.options.Linearizable ||
			s.options.MinIndex != 0 && s.options.MinIndex > s.server.service.GetFreshness().Index)
}

func (s *session) runCommand(selected *command, request [][]byte) (err error) {
	arguments := request[1:]
	s.commandName = request[0]
	if selected.class == classRange { // Thousands of them can share one read, and each may take a second.
		if err := s.checkToken(); err != nil {
			return err
		}
	}
	if selected.class == classLookup || selected.class == classRange {
		err = s.openRead()
	} else {
		s.closeRead() // The command may wait, or change what later reads must see.
	}
	if selected.class == classWrite {
		err = s.caller.CheckWriter()
	}
	if err != nil {
		return err
	}
	err = syncutil.CatchPanic(func() error {
		if s.isReadOpen {
			return s.read.Guard(func() error { return selected.execute(s, arguments) })
		}
		return selected.execute(s, arguments)
	})
	s.isClosing = s.isClosing || err != nil && errors.Is(err, syncutil.ErrPanic) // The session's state is unknown.
	return err
}

// finishReply replaces the reply that starts at offset start if its command failed.
func (s *session) finishReply(start int, err error) {
	if err == nil {
		err = s.reply.overflow
		if err == nil {
			return
		}
	}
	if errcode.Of(err) == errcode.Overloaded {
		s.server.overloadCount.Add(1)
	} else {
		s.server.errorCount.Add(1)
	}
	s.reply.replaceWithError(start, err)
	if errcode.Of(err) == errcode.HistoryMismatch {
		s.forgetLostWrites()
	}
	if errcode.Of(err) == errcode.Unauthenticated && s.caller != nil &&
		errcode.Of(s.server.service.CheckCaller(s.caller)) == errcode.Unauthenticated {
		s.isClosing = true
	}
}

// failConnection reports an error after which the next request cannot be found.
func (s *session) failConnection(err error) {
	s.isClosing = true
	s.server.protocolErrorCount.Add(1)
	if !errors.Is(err, errHTTPRequest) {
		s.reply.replaceWithError(len(s.reply.data), err)
	}
}

// openRead makes s.read valid.
func (s *session) openRead() (err error) {
	if s.isReadOpen {
		return nil
	}
	if s.read, err = s.server.service.OpenRead(s.server.ctx, s.caller, &s.options); err != nil {
		return err
	}
	s.isReadOpen, s.readCount = true, s.readCount+1
	s.openReadNumber.Store(s.readCount)
	s.read.SetScanContext(s.scanContext)
	if err = s.checkLowerIndexes(); err != nil {
		s.closeRead()
	}
	return err
}

func (s *session) closeRead() {
	if s.isReadOpen {
		s.read.Release()
		s.openReadNumber.Store(0)
		s.read, s.isReadOpen = service.Read{}, false
	}
}
