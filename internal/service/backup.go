package service

import (
	"cmp"
	"io"
	"time"

	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// WriteBackup writes the state of read, for a caller with that right. A node writes one
// backup at a time, because each takes a core and pins a checkpoint's files.
func (s *Service) WriteBackup(read *Read, output io.Writer) error {
	if err := cmp.Or(read.caller.CheckBackup(), read.checkUnscoped("all data, which a backup needs")); err != nil {
		return err
	}
	if !s.backupMutex.TryLock() {
		return errcode.New(errcode.Overloaded, "the node is writing another backup")
	}
	defer s.backupMutex.Unlock()
	header := backup.NewHeader(read.view.Position(), read.view.Stamp())
	write := func(output io.Writer) error {
		err := read.Guard(func() error { return backup.Write(output, header, read.view) })
		s.hasBackupMetDamage = read.view.Err() != nil
		return err
	}
	// A response that has begun can only break off. So the client's retry learns the cause before any output.
	if s.hasBackupMetDamage && s.store.CheckIntegrity() != nil {
		if err := write(io.Discard); err != nil {
			return err
		}
	}
	err := write(output)
	if err == nil {
		s.lastBackupTime.Store(read.view.GetTime().Wall)
	}
	return err
}

// FindLastBackupTime returns the cluster's time in the state of the last backup that this process has sent whole.
// It is not the time of sending, so a job that keeps saving the old state of a cut-off node does not look current.
func (s *Service) FindLastBackupTime() (stateTime time.Time, found bool) {
	nanoseconds := s.lastBackupTime.Load()
	return time.Unix(0, nanoseconds), nanoseconds != 0
}
