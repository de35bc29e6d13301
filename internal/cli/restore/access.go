package restore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/store"
)

// AccessState holds the records of one state that say who may connect.
type AccessState struct {
	// Source names the node, directory or file that held the state.
	Source string `json:"source"`
	backup.Header

	tokens              []system.Token
	voters              []system.Site
	voterCutoff         system.VoterCutoff
	sites, retiredSites []system.Site
	voterKeys           []system.VoterKey
	restores            map[uint64]system.Restore
	revokedBefore       system.RevocationTimes
	// formerAddresses holds the result of system.Revocation.ListAddresses by name.
	formerAddresses map[string][]string
	// compressionTable is set only for a backup; see Plan.CompressionTable.
	compressionTable []byte
	// followerSites are not among sites, because they have no address.
	followerSites []system.Site
	// siteIndexes holds the ModIndex of each of followerSites, by name.
	siteIndexes map[string]uint64
	// leaseKeys lists the keys that were put with a lease.
	leaseKeys []lease.IndexRecord
	// addedLearners is system.VoterSet.AddedLearners.
	addedLearners []string
}

func newAccessState(source string) *AccessState {
	return &AccessState{
		Source: source, revokedBefore: system.RevocationTimes{}, restores: map[uint64]system.Restore{},
		formerAddresses: map[string][]string{}, siteIndexes: map[string]uint64{},
	}
}

// ReadBackupAccess verifies the backup in input and returns its AccessState.
func ReadBackupAccess(input io.Reader, source string) (*AccessState, backup.Summary, error) {
	state := newAccessState(source)
	summary, err := backup.Read(input, state.collectRecord, backup.SkipChunk)
	state.Header = summary.Header
	return state, summary, err
}

// ReadDirectoryAccess returns the AccessState in the data directory of a stopped node.
// It changes no file there.
func ReadDirectoryAccess(dataDirectory string) (state *AccessState, err error) {
	storeDirectory := filepath.Join(dataDirectory, node.StoreDirectoryName)
	if _, err := os.Stat(storeDirectory); err != nil {
		return nil, fmt.Errorf("%s is not the data directory of a node: %w", dataDirectory, err)
	}
	lock, err := node.LockDataDirectory(dataDirectory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	err = store.Inspect(storeDirectory, func(view *store.View) (err error) {
		state, err = ReadViewAccess(view, dataDirectory)
		return err
	})
	return state, err
}

// ReadViewAccess returns the access rights in view, which source describes.
func ReadViewAccess(view *store.View, source string) (*AccessState, error) {
	state := newAccessState(source)
	state.History, state.Index = view.Position().History, view.Position().Index
	state.Time = time.Unix(0, view.Time()).UTC()
	var err error
	for _, keys := range []kv.Range{
		system.Tokens.Range(), system.VoterSets.Range(), system.Sites.Range(), system.Revocations.Range(),
		system.Restores.Range(), system.VoterKeys.Range(), lease.GetIndexRange(),
	} {
		for item := range view.Scan(kv.System, keys) {
			err = errors.Join(err, state.collectRecord(kv.System, item))
		}
	}
	return state, errors.Join(err, view.Err())
}

func (s *AccessState) collectRecord(space kv.Space, item kv.Item) error {
	switch {
	case space != kv.System:
	case lease.GetIndexRange().Contains(item.Key):
		s.leaseKeys = append(s.leaseKeys, lease.ParseIndexRecord(item))
	case system.Tokens.Contains(item.Key):
		token, err := system.Tokens.Decode(item)
		s.tokens = append(s.tokens, token)
		return err
	case system.CompressionTables.Contains(item.Key):
		table, err := system.CompressionTables.Decode(item)
		s.compressionTable = table.Tokens
		return err
	case system.VoterSets.Contains(item.Key):
		voterSet, err := system.VoterSets.Decode(item)
		s.voters, s.voterCutoff, s.addedLearners = voterSet.Voters, voterSet.Cutoff, voterSet.AddedLearners
		return err
	case system.VoterKeys.Contains(item.Key):
		key, err := system.VoterKeys.Decode(item)
		s.voterKeys = append(s.voterKeys, key)
		return err
	case system.Sites.Contains(item.Key):
		site, err := system.Sites.Decode(item)
		s.revokedBefore.AddRevocation(site.Name, site.RevokedBefore)
		switch {
		case site.Retired:
			s.retiredSites = append(s.retiredSites, site)
		case site.IsFollower:
			s.followerSites, s.siteIndexes[site.Name] = append(s.followerSites, site), item.ModIndex
		default:
			s.sites = append(s.sites, site)
		}
		return err
	case system.Restores.Contains(item.Key):
		restore, err := system.Restores.Decode(item)
		history, parseErr := strconv.ParseUint(strings.TrimPrefix(string(item.Key), string(system.Restores)), 10, 64)
		s.restores[history] = restore
		return errors.Join(err, parseErr)
	case system.Revocations.Contains(item.Key):
		revocation, err := system.Revocations.Decode(item)
		s.revokedBefore.AddRevocation(revocation.Name, revocation.IssuedBefore)
		if revocation.FormerAddress != "" {
			s.formerAddresses[revocation.Name] = revocation.ListAddresses()
		}
		return err
	}
	return nil
}

// acceptsToken reports whether s has token, with the same rights.
func (s *AccessState) acceptsToken(token system.Token) bool {
	return slices.ContainsFunc(s.tokens, func(other system.Token) bool { return reflect.DeepEqual(other, token) })
}

// listSecrets returns the records of s that have the name and the rights of token. A rotation changes the rest.
func (s *AccessState) listSecrets(token system.Token) []system.Token {
	return slices.DeleteFunc(slices.Clone(s.tokens), func(other system.Token) bool {
		other.SecretHash, other.IsPrevious = token.SecretHash, token.IsPrevious
		other.CreatedAt, other.ExpiresAt, other.Lifetime = token.CreatedAt, token.ExpiresAt, token.Lifetime
		return !reflect.DeepEqual(other, token)
	})
}

// acceptsVoter reports whether a node with the state s accepts a new certificate of voter.
func (s *AccessState) acceptsVoter(voter system.Site) bool {
	_, hasRevocation := s.revokedBefore[voter.Name]
	return !hasRevocation || system.VoterSet{Voters: s.voters}.Contains(voter.Name)
}

// checkFollows fails unless s is a state of the cluster of earlier, and no older.
// A backup does not name its cluster, so a shared token or voter identifies it.
func (s *AccessState) checkFollows(earlier *AccessState) error {
	isVoter := func(voter system.Site) bool { return slices.ContainsFunc(s.voters, voter.Equal) }
	switch {
	case s.Index < earlier.Index:
		return fmt.Errorf("%s is at index %d, before the backup's index %d", s.Source, s.Index, earlier.Index)
	case !slices.ContainsFunc(earlier.tokens, s.acceptsToken) && !slices.ContainsFunc(earlier.voters, isVoter):
		return fmt.Errorf("%s shares no token and no voter with the backup, so it is of another cluster", s.Source)
	}
	return nil
}
