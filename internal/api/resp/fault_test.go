package resp

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
)

func TestDiskErrorAfterALookupFailsOnlyTheCommand(t *testing.T) {
	f := startFixture(t, Config{})
	f.putPairs("a", "value")
	s := f.server.newSession()
	defer s.releaseBuffers()
	s.caller = f.Admin
	err := s.runCommand(&command{class: classLookup, execute: func(s *session, _ [][]byte) error {
		value, _, found, err := s.read.Get([]byte("a"))
		f.TruncateFiles()
		s.reply.writeOptional(value, found)
		return err
	}}, [][]byte{[]byte("GET")})
	if errcode.Of(err) != errcode.NotReady || f.Store.CheckIntegrity() == nil {
		t.Errorf("error = %v and damage = %v, expected not_ready and damage", err, f.Store.CheckIntegrity())
	}
}

func TestPanicInACommandEndsOnlyItsConnection(t *testing.T) {
	f := startFixture(t, Config{})
	for _, class := range []commandClass{classLookup, classWrite} {
		s := f.server.newSession()
		s.caller = f.Admin
		err := s.runCommand(&command{class: class, execute: func(*session, [][]byte) error { panic("bug") }},
			[][]byte{[]byte("GET")})
		if s.releaseBuffers(); errcode.Of(err) != errcode.Internal || !s.isClosing {
			t.Errorf("error = %v and closing = %t, expected an internal error and the end", err, s.isClosing)
		}
	}
}
