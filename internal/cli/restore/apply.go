package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const stagingDirectoryName = "restoring"

// ErrDataExists reports a data directory that Apply may not overwrite.
var ErrDataExists = errors.New("the data directory is not empty")

// Result is the outcome of Apply.
type Result struct {
	Voter string `json:"voter"`
	// ReplacedDirectory holds the previous data, if there was any.
	ReplacedDirectory string `json:"replaced_directory,omitempty"`
}

// Apply makes the stopped voter of config a founder of the planned history. It
// changes the voter's state only once it has verified the whole backup in input.
// After an interruption it can be repeated.
func (p *Plan) Apply(input io.Reader, config node.Config, overwrite bool) (result Result, err error) {
	credentials, err := p.loadVoterCredentials(config)
	if err != nil {
		return result, err
	}
	result.Voter = credentials.Name()
	lock, err := node.LockDataDirectory(config.DataDirectory)
	if err != nil {
		return result, err
	}
	defer lock.Close()
	if config.WitnessPath, err = config.GetWitnessPath(); err != nil {
		return result, err
	}
	witnessLock, err := node.LockWitness(config)
	if err != nil {
		return result, err
	}
	defer witnessLock.Close()
	if err := p.checkExistingStore(filepath.Join(config.DataDirectory, node.StoreDirectoryName),
		overwrite); err != nil {
		return result, err
	}
	if reached, err := node.ReadProgress(config); err != nil {
		return result, err
	} else if err := p.checkStartsBeyond(reached.History, reached.Index, config.WitnessPath); err != nil {
		return result, err
	}
	stagingDirectory := filepath.Join(config.DataDirectory, stagingDirectoryName)
	if err := os.RemoveAll(stagingDirectory); err != nil {
		return result, err
	}
	defer os.RemoveAll(stagingDirectory)
	if err := p.createStore(stagingDirectory, input); err != nil {
		return result, err
	}
	if err := p.updateGenesis(filepath.Join(config.BundleDirectory, node.GenesisFileName)); err != nil {
		return result, err
	}
	if result.ReplacedDirectory, err = replaceData(config.DataDirectory, stagingDirectory); err != nil {
		return result, err
	}
	return result, node.PermitFounding(config, p.computePosition())
}

// loadVoterCredentials returns the credentials of the voter of config, if the plan applies to it.
func (p *Plan) loadVoterCredentials(config node.Config) (*auth.Credentials, error) {
	credentials, err := auth.LoadCredentials(config.BundleDirectory)
	if err != nil {
		return nil, err
	}
	name := credentials.Name()
	if credentials.Role() != peer.Voter {
		return nil, fmt.Errorf("%s is a replica; restore only the voters, and the replicas follow", name)
	}
	index := slices.IndexFunc(p.Voters, func(voter system.Site) bool { return voter.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("%s is not a voter of the plan; to change the voters, create a plan with --voters", name)
	}
	if planned := p.Voters[index].Address; planned != config.Address {
		return nil, fmt.Errorf("%s has the address %s, but %s in the plan; create a plan with --voters", name,
			config.Address, planned)
	}
	if p.RevokedBefore.IsRevoked(name, credentials.IssuedAt()) {
		return nil, fmt.Errorf("the plan revokes this certificate of %s; replace it with `epilog cert renew %[1]s`",
			name)
	}
	admittedAt := cmp.Or(credentials.GetSubject().AdmittedAt, credentials.IssuedAt())
	if admittedAt.Before(p.MinIssueTimes[name]) || admittedAt.Equal(system.NotAdmitted) {
		return nil, fmt.Errorf("the sites would refuse the certificate of %s, because its addition was lost or "+
			"never completed; replace it with `epilog cert renew %[1]s --admit`", name)
	}
	return credentials, nil
}

func (p *Plan) checkExistingStore(directory string, overwrite bool) error {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if !overwrite {
		return fmt.Errorf("%w: %s exists", ErrDataExists, directory)
	}
	var refusal error
	err := store.Inspect(directory, func(view *store.View) error {
		refusal = p.checkExistingState(view, directory)
		return nil
	})
	if errors.Is(err, store.ErrTemporaryDirectory) {
		return err
	}
	return refusal // An unreadable store is a reason to restore.
}

// checkStartsBeyond fails unless the planned history outranks the one that source has reached. Starting
// a history twice would give one position two blocks, and every node would ignore a lower one.
func (p *Plan) checkStartsBeyond(history, index uint64, source string) error {
	if history < p.History && index < p.FirstIndex {
		return nil
	}
	index = max(index, history*system.IndexesPerHistory)
	return fmt.Errorf("%s has reached index %d of history %d, and the plan starts at index %d of history %d; "+
		"create a new plan with --after-index %d",
		source, index, history, p.FirstIndex, p.History, index+system.LaggingIndexMargin)
}

func (p *Plan) checkExistingState(view *store.View, directory string) error {
	if head := view.Position(); head != p.computePosition() {
		if err := p.checkStartsBeyond(head.History, head.Index, directory); err != nil {
			return err
		}
	}
	state, err := ReadViewAccess(view, filepath.Dir(directory))
	if err != nil {
		return nil // A damaged store is a reason to restore.
	}
	return p.checkRevocations(state)
}

// updateGenesis lets the voter find the new voters even after it loses its disk.
func (p *Plan) updateGenesis(path string) error {
	var genesis system.Genesis
	err := fsutil.ReadJSON(path, &genesis)
	isKnown := func(planned system.Site) bool {
		return slices.ContainsFunc(genesis.Voters, func(voter system.Site) bool {
			return voter.Name == planned.Name && voter.Address == planned.Address
		})
	}
	if err != nil || !slices.ContainsFunc(p.Voters, func(planned system.Site) bool { return !isKnown(planned) }) {
		return err
	}
	genesis.Voters = p.Voters
	return fsutil.WriteJSON(path, genesis, 0o644)
}

// replaceData installs the store in stagingDirectory. It keeps a previous store
// and Raft log, which may hold the only copy of writes after the backup, and
// returns their directory.
func replaceData(dataDirectory, stagingDirectory string) (replacedDirectory string, err error) {
	if replacedDirectory, err = os.MkdirTemp(dataDirectory, "replaced-"); err != nil {
		return "", err
	}
	for _, name := range []string{
		node.CatchupDirectoryName, node.StoreDirectoryName, node.RaftDirectoryName, node.ClusterFileName,
	} {
		err := os.Rename(filepath.Join(dataDirectory, name), filepath.Join(replacedDirectory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	if err := os.Rename(stagingDirectory, filepath.Join(dataDirectory, node.StoreDirectoryName)); err != nil {
		return "", err
	}
	if err := errors.Join(fsutil.SyncDirectory(replacedDirectory), fsutil.SyncDirectory(dataDirectory)); err != nil {
		return "", err
	}
	if os.Remove(replacedDirectory) == nil { // It was empty.
		return "", nil
	}
	return replacedDirectory, nil
}
