package resp

import (
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxReadTimeout bounds how long a read keeps the connection of a client that has left.
const maxReadTimeout = time.Minute

func executeIndex(s *session, _ [][]byte) error {
	s.reply.writeInteger(int64(s.read.Index))
	return nil
}

func executeStaleness(s *session, _ [][]byte) error {
	if milliseconds := apitypes.ToMilliseconds(s.read.Staleness, s.read.IsStalenessKnown); milliseconds != nil {
		s.reply.writeInteger(*milliseconds)
	} else {
		s.reply.writeNull()
	}
	return nil
}

func executeWriteIndex(s *session, _ [][]byte) error {
	s.reply.writeInteger(int64(s.lastWriteIndex))
	return nil
}

func executeMinIndex(s *session, arguments [][]byte) error {
	index, err := parseInteger("index", arguments[0], 0, math.MaxInt64)
	var timeout uint64
	if err == nil && len(arguments) == 2 {
		timeout, err = parseInteger("timeout in milliseconds", arguments[1], 1, uint64(maxReadTimeout.Milliseconds()))
	}
	if err != nil {
		return err
	}
	s.requestedMinIndex = index
	s.options.MinIndex, s.options.Timeout = max(index, s.lastWriteIndex), time.Duration(timeout)*time.Millisecond
	s.reply.writeOK()
	return nil
}

func executeMaxStaleness(s *session, arguments [][]byte) error {
	maximum, err := parseDuration("maximum staleness in milliseconds", arguments[0], 0, time.Millisecond)
	if err != nil {
		return err
	}
	s.options.MaxStaleness = maximum
	s.reply.writeOK()
	return nil
}

func executeConsistency(s *session, arguments [][]byte) error {
	level := parseKeyword(arguments[0])
	if level != "LOCAL" && level != "LINEARIZABLE" {
		return errcode.New(errcode.InvalidRequest, "consistency is %q, expected LOCAL or LINEARIZABLE", level)
	}
	s.options.Linearizable = level == "LINEARIZABLE"
	s.reply.writeOK()
	return nil
}
