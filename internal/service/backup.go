package service

import (
	"cmp"
	"io"

	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// WriteBackup writes the state of read, for an administrator. A node writes one
// backup at a time, because each takes a core and pins a checkpoint's files.
func (s *Service) WriteBackup(read *Read, output io.Writer) error {
	if err := cmp.Or(read.caller.CheckAdmin(), read.checkUnscoped("all data, which a backup needs")); err != nil {
		return err
	}
	if !s.backupMutex.TryLock() {
		return errcode.New(errcode.Overloaded, "the node is writing another backup")
	}
	defer s.backupMutex.Unlock()
	header := backup.NewHeader(read.view.Position(), read.view.Stamp())
	return read.Guard(func() error { return backup.Write(output, header, read.view) })
}
