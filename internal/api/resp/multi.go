package resp

import (
	"context"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// multiBlock is the commands between MULTI and EXEC. They are either all reads,
// which see one index, or all writes, which commit as one transaction.
type multiBlock struct {
	// requests holds the commands as they were received.
	requests                    buffer
	commandCount, argumentCount int
	isWrite, isAborted          bool
}

func executeMulti(s *session, _ [][]byte) error {
	if s.multi != nil {
		return redisError("ERR MULTI calls can not be nested")
	}
	s.multi = &multiBlock{requests: s.server.newBuffer()}
	s.reply.writeOK()
	return nil
}

func executeDiscard(s *session, _ [][]byte) error {
	if s.multi == nil {
		return redisError("ERR DISCARD without MULTI")
	}
	s.endMulti()
	s.reply.writeOK()
	return nil
}

func (s *session) endMulti() {
	if s.multi != nil {
		s.multi.requests.discardAll()
		s.multi = nil
	}
}

// queueCommand adds a request to the open block. Any error, including lookupErr
// from findCommand, aborts the block.
func (s *session) queueCommand(selected *command, encoded []byte, lookupErr error) error {
	err := lookupErr
	if err == nil {
		s.useShare(&s.multi.requests, s.selectShare(encoded))
		ctx := noWait
		if selected.class == classWrite { // No event loop runs a write.
			ctx = s.server.draining
		}
		err = s.multi.addRequest(ctx, selected.class, encoded, len(s.parser.arguments))
	}
	if err != nil {
		s.multi.isAborted = true
		s.multi.requests.discardAll()
		return err
	}
	s.reply.writeLine("+QUEUED")
	return nil
}

func (m *multiBlock) addRequest(ctx context.Context, class commandClass, encoded []byte, argumentCount int) error {
	switch {
	case class != classLookup && class != classRange && class != classWrite:
		return errcode.New(errcode.InvalidRequest, "only commands that read or write keys are allowed inside MULTI")
	case m.commandCount > 0 && m.isWrite != (class == classWrite):
		return errcode.New(errcode.InvalidRequest,
			"a MULTI block cannot mix reads and writes; use POST /v1/txn for a conditional transaction")
	case m.argumentCount+argumentCount > maxArgumentCount:
		return errcode.New(errcode.TooLarge, "the MULTI block is over the limit of %d arguments", maxArgumentCount)
	case m.isAborted:
		return nil
	}
	if err := m.requests.waitForSpace(ctx, len(encoded)); err != nil {
		return err
	}
	m.requests.data, m.isWrite = append(m.requests.data, encoded...), class == classWrite
	m.commandCount++
	m.argumentCount += argumentCount
	return nil
}

// executeExec fails as a whole if one command fails, so that no client acts on
// part of a block.
func executeExec(s *session, _ [][]byte) error {
	block := s.multi
	if block == nil {
		return redisError("ERR EXEC without MULTI")
	}
	defer s.endMulti()
	defer s.takeWrites()
	if block.isAborted {
		return redisError("EXECABORT Transaction discarded because of previous errors.")
	}
	s.reply.writeArray(block.commandCount)
	queued := parser{selectShare: s.selectShare}
	defer queued.argumentCharge.Release()
	for requests := block.requests.data; len(requests) > 0 && s.reply.overflow == nil; {
		size, err := queued.parseRequest(requests)
		if err != nil {
			return err
		}
		selected, _ := findCommand(queued.arguments) // It succeeded when the request was queued.
		if err := s.runCommand(selected, queued.arguments); err != nil {
			return err
		}
		requests = requests[size:]
	}
	if block.isWrite && s.reply.overflow == nil {
		defer s.waitForLocalApply()
		return s.commitWrites(s.takeWrites(), false, false)
	}
	return nil
}
