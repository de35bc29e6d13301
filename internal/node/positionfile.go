package node

import (
	"os"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// positionFile keeps a contradicted position across restarts. It is not safe for concurrent use.
type positionFile struct {
	path string
	// saved is nil while the file holds no position.
	saved *block.Position
}

func loadPositionFile(path string) (positionFile, error) {
	file := positionFile{path: path}
	encoded, err := fsutil.ReadOptionalFile(path)
	reader := wire.NewReader(encoded)
	position := block.ReadPosition(reader)
	if reader.Finish() == nil { // Otherwise the peers reveal the contradiction again.
		file.saved = &position
	}
	return file, err
}

// savePosition removes the file if position is nil. The removal is not synced: a file that returns costs one more
// comparison with the leader.
func (f *positionFile) savePosition(position *block.Position) (err error) {
	switch position {
	case f.saved:
	case nil:
		err = os.RemoveAll(f.path)
	default:
		err = fsutil.WriteFileAtomic(f.path, block.AppendPosition(nil, *position), 0o600)
	}
	if err == nil {
		f.saved = position
	}
	return err
}
