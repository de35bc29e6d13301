package consensus

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
)

// The witness records the inode and birth time of the identity file. Package powerloss does not model
// those, so this test makes the sync fail. It must not be parallel; see powerloss.InjectErrors.
func TestIdentityIsSyncedBeforeTheWitnessRecordsIt(t *testing.T) {
	for name, writeWitness := range map[string]func(Paths) error{
		"bootstrap": func(paths Paths) error { return PrepareBootstrap(paths, block.Origin) },
		"first write": func(paths Paths) error {
			d, _, err := openDisk(paths)
			if err != nil {
				return err
			}
			d.stageWrite(Write{ID: 1, Snapshot: &SnapshotMetadata{Index: 1, Term: 1}})
			return errors.Join(d.flushWrites(), d.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			paths := Paths{Directory: t.TempDir(), Witness: filepath.Join(t.TempDir(), "witness")}
			var err error
			powerloss.InjectErrors(t, func() { err = writeWitness(paths) },
				func(call powerloss.Call, _ func() []string) syscall.Errno {
					if call.Name == "sync" && filepath.Base(call.Path) == identityFileName {
						return syscall.EIO
					}
					return 0
				})
			record, readErr := readWitness(paths.Witness)
			requireNoError(t, readErr)
			if !errors.Is(err, syscall.EIO) || record.identity != (fileIdentity{}) {
				t.Errorf("error = %v and identity = %v, expected EIO and no identity", err, record.identity)
			}
		})
	}
}
