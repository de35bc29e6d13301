package node

import (
	"os"
	"path/filepath"

	"github.com/hulvane/epilog/internal/consensus"
)

const (
	// InitialWitnessFileName is the witness that a founding voter's bundle is created
	// with. The voter only reads it, so the bundle can be copied any number of times.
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
func (c Config) GetWitnessPath() string {
	if c.WitnessPath != "" {
		return c.WitnessPath
	}
	dataDirectory, err := filepath.Abs(c.DataDirectory)
	if err == nil {
		_, err = os.Stat(dataDirectory + witnessDirectorySuffix)
	}
	if err != nil {
		return filepath.Join(c.BundleDirectory, WitnessFileName)
	}
	return filepath.Join(dataDirectory+witnessDirectorySuffix, WitnessFileName)
}

func (c Config) buildConsensusPaths() consensus.Paths {
	return consensus.Paths{
		Directory: filepath.Join(c.DataDirectory, RaftDirectoryName), Witness: c.GetWitnessPath(),
		InitialWitness: filepath.Join(c.BundleDirectory, InitialWitnessFileName),
	}
}

// Vouch lets a stopped voter vote again with the disk that it has.
func Vouch(config Config) error { return consensus.Vouch(config.buildConsensusPaths()) }
