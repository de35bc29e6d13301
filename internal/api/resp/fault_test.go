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
