package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// InitialWitnessFileName is the witness of version 1, which is in the bundle. It is only read.
	InitialWitnessFileName = "witness"
	// WitnessFileName is the witness that a running voter writes.
	WitnessFileName = "witness.current"
	// witnessDirectorySuffix turns a data directory's path into its witness directory's.
	witnessDirectorySuffix = "-witness"
)

// GetWitnessPath returns WitnessPath or its default: a file in the directory
// DataDirectory-witness if that exists, as the package arranges, and otherwise in
// BundleDirectory. The voter does not create that directory, because beside a mounted
// volume it would not outlive the container.
func (c Config) GetWitnessPath() (string, error) {
	if c.WitnessPath != "" {
		return c.WitnessPath, nil
	}
	dataDirectory, err := filepath.Abs(c.DataDirectory)
	if err == nil {
		_, err = os.Stat(dataDirectory + witnessDirectorySuffix)
	}
	switch {
	case err == nil:
		return filepath.Join(dataDirectory+witnessDirectorySuffix, WitnessFileName), nil
	case errors.Is(err, os.ErrNotExist), errors.Is(err, os.ErrPermission), errors.Is(err, syscall.ENAMETOOLONG):
		return filepath.Join(c.BundleDirectory, WitnessFileName), nil
	default:
		return "", fmt.Errorf("find the witness directory: %w", err)
	}
}

// resolveWitnessPath sets WitnessPath, so that the lock and every later access use the same file.
func (c *Config) resolveWitnessPath() (err error) {
	if c.WitnessPath == "" && c.Inheritance != nil {
		if c.WitnessPath = c.findInheritedWitness(); c.WitnessPath != "" {
			return nil
		}
	}
	c.WitnessPath, err = c.GetWitnessPath()
	return err
}

// findInheritedWitness returns the default witness that the previous program has used, or else "". The default changes
// when the witness directory appears or vanishes, but the other one is absent or old, so the voter would lose its vote.
func (c *Config) findInheritedWitness() string {
	dataDirectory, _ := filepath.Abs(c.DataDirectory) // After an error, its path matches no witness.
	for _, directory := range []string{c.BundleDirectory, dataDirectory + witnessDirectorySuffix} {
		if path := filepath.Join(directory, WitnessFileName); c.isInheritedWitness(path) {
			return path
		}
	}
	return ""
}

// isInheritedWitness reports whether the previous program has used path, even if its lock file was deleted since.
func (c *Config) isInheritedWitness(path string) bool {
	if c.Inheritance == nil {
		return false
	} else if c.Inheritance.WitnessPath != "" {
		return c.Inheritance.WitnessPath == path
	}
	// 40c47cac passes no path, but the kernel has that of its lock.
	directory, err := filepath.Abs(filepath.Dir(path))
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	return err == nil && slices.ContainsFunc(c.Inheritance.Locks, func(lock handover.Descriptor) bool {
		target, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", lock)) // An error matches no path.
		return strings.TrimSuffix(target, " (deleted)") == filepath.Join(directory, filepath.Base(path)+".lock")
	})
}

// buildConsensusPaths must follow resolveWitnessPath.
func (c Config) buildConsensusPaths() consensus.Paths {
	return consensus.Paths{
		Directory: filepath.Join(c.DataDirectory, RaftDirectoryName), Witness: c.WitnessPath,
		InitialWitness: filepath.Join(c.BundleDirectory, InitialWitnessFileName),
	}
}

// Vouch lets a stopped voter vote again with the disk that it has.
func Vouch(config Config) error {
	if err := config.resolveWitnessPath(); err != nil {
		return err
	}
	lock, err := LockWitness(config)
	if err != nil {
		return err
	}
	defer lock.Close()
	return consensus.Vouch(config.buildConsensusPaths())
}

// LockWitness keeps every other process from using the voter's witness, whatever its data
// directory, until the result is closed. The witness itself is replaced, so it cannot hold the lock.
func LockWitness(config Config) (io.Closer, error) { return config.lockWitness() }

func (c *Config) lockWitness() (*fileLock, error) {
	path, err := c.GetWitnessPath()
	if err != nil {
		return nil, err
	}
	lock, err := c.lockPath(filepath.Dir(path), path+".lock", os.O_RDONLY|os.O_CREATE, "witness "+path)
	if errors.Is(err, errPathChanged) && c.isInheritedWitness(path) { // Only the lock file was deleted or replaced.
		return (&Config{WitnessPath: path}).lockWitness()
	}
	if errors.Is(err, syscall.EROFS) || errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("%w; a voter must write its witness, so set --witness (the setting `witness`) to a "+
			"file on a writable, persistent volume outside the data directory, and move any existing one there", err)
	}
	return lock, err
}

// ReadProgress returns how far the witness of a stopped voter shows that it has come.
func ReadProgress(config Config) (consensus.Progress, error) {
	if err := config.resolveWitnessPath(); err != nil {
		return consensus.Progress{}, err
	}
	return consensus.ReadProgress(config.buildConsensusPaths())
}

// PermitFounding lets a stopped voter form a cluster while its store is at genesis. It
// replaces the voter's witness.
func PermitFounding(config Config, genesis block.Position) error {
	if err := config.resolveWitnessPath(); err != nil {
		return err
	}
	return consensus.PrepareBootstrap(config.buildConsensusPaths(), genesis)
}

// Found is PermitFounding for a voter that has never been part of a cluster. It refuses any other.
func Found(config Config) (err error) {
	if err := config.resolveWitnessPath(); err != nil {
		return err
	}
	n := &Node{localState: localState{config: config}}
	defer func() { err = errors.Join(err, n.closeParts()) }()
	if err := n.loadIdentity(); err != nil {
		return err
	}
	if err := n.claimDataDirectory(); err != nil {
		return err
	}
	hasState, err := consensus.HasJoined(config.buildConsensusPaths())
	storeDirectory := filepath.Join(config.DataDirectory, StoreDirectoryName)
	if _, statErr := os.Stat(storeDirectory); err == nil && !hasState && !errors.Is(statErr, os.ErrNotExist) {
		err = store.Inspect(storeDirectory, func(view *store.View) error {
			hasState = view.Position() != block.Origin
			return nil
		})
	}
	if err != nil {
		return err
	} else if hasState {
		return fmt.Errorf("data directory %s or witness %s shows that this voter was part of a cluster; start it to "+
			"let it rejoin, or run `epilog restore`", config.DataDirectory, config.WitnessPath)
	}
	return PermitFounding(config, block.Origin)
}
