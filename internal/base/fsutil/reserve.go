package fsutil

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// ReservedFile is a file that can be replaced atomically even on a full disk. Its next version is written into a
// reserve, which is a temporary file whose blocks were allocated while there was room. That does not help on a
// copy-on-write file system. It is not safe for concurrent use.
type ReservedFile struct {
	Path string
	// ReserveSize is the largest content that needs no free space.
	ReserveSize int64
}

func (f ReservedFile) getReservePath() string { return f.Path + ".reserve" }

// AllocateReserve durably creates the reserve, unless it exists. Call it again after a Replace or a failure.
func (f ReservedFile) AllocateReserve() error {
	if status, err := os.Stat(f.getReservePath()); err == nil && status.Size() >= f.ReserveSize {
		return nil
	}
	reserve, err := os.OpenFile(f.getReservePath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err = fileutil.Preallocate(reserve, f.ReserveSize, true); err == nil {
		err = errors.Join(reserve.Sync(), SyncDirectory(filepath.Dir(f.Path)))
	}
	return errors.Join(err, reserve.Close())
}

// Replace is WriteFileAtomic through the reserve, which it uses up.
func (f ReservedFile) Replace(content []byte) error {
	reserve, err := os.OpenFile(f.getReservePath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = reserve.Write(content); err == nil {
		err = errors.Join(reserve.Truncate(int64(len(content))), reserve.Sync())
	}
	if err = errors.Join(err, reserve.Close()); err == nil {
		err = os.Rename(f.getReservePath(), f.Path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.Path, err)
	}
	return SyncDirectory(filepath.Dir(f.Path))
}
