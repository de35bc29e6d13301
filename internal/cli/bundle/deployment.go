package bundle

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// The names in a deployment directory, beside the authority's files.
const (
	AdminTokenFile = "admin-token"
	NodesDirectory = "nodes"
)

const (
	// seedCount is the number of other replicas that a replica's bundle names.
	seedCount = 8
	// writeConcurrency lets the file system merge the syncs of many bundles.
	writeConcurrency = 32
)

// Deployment is a deployment directory with its authority.
type Deployment struct {
	directory string
	authority *auth.Authority
}

// Layout describes a new cluster.
type Layout struct {
	Voters, Sites []system.Site
	// LeaderRegion is where the leader should run. The default is the region of
	// the first voter.
	LeaderRegion string
	// HasShortIndexes is that of system.Genesis.
	HasShortIndexes bool
}

// BuildPath returns the directory of the bundle of the node called name.
func BuildPath(deploymentDirectory, name string) string {
	return filepath.Join(deploymentDirectory, NodesDirectory, name)
}

// Validate checks that l describes a cluster that can run.
func (l *Layout) Validate() error {
	if len(l.Voters) == 0 {
		return errors.New("a cluster needs at least one voter")
	}
	if l.LeaderRegion != "" &&
		!slices.ContainsFunc(l.Voters, func(voter system.Site) bool { return voter.Region == l.LeaderRegion }) {
		return fmt.Errorf("no voter is in the leader region %q", l.LeaderRegion)
	}
	_, err := system.UnifySiteLabels(l.Sites)
	return cmp.Or(validateSites(l.Voters, l.Sites), err)
}

// Init creates the deployment of a new cluster. It never overwrites another.
func Init(directory string, layout Layout) error {
	if err := layout.Validate(); err != nil {
		return err
	}
	for _, name := range []string{auth.AuthorityKeyFile, auth.AuthorityFile, AdminTokenFile, NodesDirectory} {
		if path := filepath.Join(directory, name); pathExists(path) {
			return fmt.Errorf(
				"%s already exists; choose another directory for a new cluster, or use `epilog site add` to "+
					"extend this one", path)
		}
	}
	authority, err := auth.NewAuthority()
	if err != nil {
		return err
	}
	if err := authority.Save(directory); err != nil {
		return err
	}
	secret := system.GenerateSecret()
	if err := fsutil.WriteFileAtomic(filepath.Join(directory, AdminTokenFile), []byte(secret+"\n"), 0o600); err != nil {
		return err
	}
	d := &Deployment{directory: directory, authority: authority}
	adminToken := system.Token{Name: "admin", SecretHash: system.HashSecret(secret), Admin: true}
	sites, _ := system.UnifySiteLabels(layout.Sites) // Validate has returned the error.
	genesis := system.Genesis{
		Voters: layout.Voters, Sites: sites, Tokens: []system.Token{adminToken},
		HasShortIndexes: layout.HasShortIndexes,
	}
	err = runConcurrently(layout.Voters, func(voter system.Site) error {
		subject := auth.Subject{Name: voter.Name, Role: peer.Voter}
		return d.writeBundle(voter, subject, genesis, cmp.Or(layout.LeaderRegion, layout.Voters[0].Region))
	})
	if err != nil {
		return err
	}
	return d.writeReplicas(layout.Sites, layout.Voters, layout.Sites)
}

// Open opens a directory that Init created.
func Open(directory string) (*Deployment, error) {
	authority, err := auth.LoadAuthority(directory)
	if err != nil {
		return nil, fmt.Errorf("%s is not a directory from `epilog init`: %w", directory, err)
	}
	return &Deployment{directory: directory, authority: authority}, nil
}

// writeReplicas creates or updates the bundles of sites, with seeds from roster.
// An existing bundle keeps its credentials and the settings added to it.
func (d *Deployment) writeReplicas(sites, voters, roster []system.Site) error {
	return runConcurrently(sites, func(site system.Site) error {
		subject := auth.Subject{Name: site.Name, Role: peer.Replica}
		return d.writeBundle(site, subject, system.Genesis{Voters: voters, Sites: chooseSeeds(site, roster)}, "")
	})
}

// writeJoiningVoter writes the bundle of a voter that joins the running cluster
// of others, without the witness of an earlier voter of that name.
func (d *Deployment) writeJoiningVoter(voter system.Site, others []system.Site) error {
	leaderRegion := d.readConfig(voter.Name).LeaderRegion
	for _, other := range others {
		leaderRegion = cmp.Or(leaderRegion, d.readConfig(other.Name).LeaderRegion)
	}
	genesis := system.Genesis{Voters: append(slices.Clone(others), voter)}
	if err := d.writeBundle(voter, buildJoiningSubject(voter.Name), genesis, leaderRegion); err != nil {
		return err
	}
	path := BuildPath(d.directory, voter.Name)
	return errors.Join(
		os.RemoveAll(filepath.Join(path, node.InitialWitnessFileName)),
		os.RemoveAll(filepath.Join(path, node.WitnessFileName)))
}

// buildJoiningSubject returns the subject of a voter whose addition may yet be refused; see certifyAdmission.
func buildJoiningSubject(name string) auth.Subject {
	return auth.Subject{Name: name, Role: peer.Voter, AdmittedAt: system.NotAdmitted}
}

// readConfig returns the settings of a bundle, or none if they cannot be read.
func (d *Deployment) readConfig(name string) Config {
	config, _ := LoadConfig(filepath.Join(BuildPath(d.directory, name), ConfigFile))
	return config
}

// writeBundle issues a certificate for subject, unless the bundle of site has one.
func (d *Deployment) writeBundle(
	site system.Site, subject auth.Subject, genesis system.Genesis, leaderRegion string,
) error {
	directory, role := BuildPath(d.directory, site.Name), subject.Role
	existing, err := auth.LoadCredentials(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = d.issueCredentials(subject)
	case err == nil && (existing.Role() != role || existing.Name() != site.Name):
		err = fmt.Errorf("bundle %s is that of %s %q, expected %s %q", directory, existing.Role(), existing.Name(),
			role, site.Name)
	}
	if err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(genesis, "", "  ")
	if err != nil {
		return err
	}
	if err := writeIfChanged(filepath.Join(directory, node.GenesisFileName), append(encoded, '\n')); err != nil {
		return err
	}
	return writeConfig(filepath.Join(directory, ConfigFile), site, role, leaderRegion)
}

// chooseSeeds returns a stable sample of roster that differs from site to site,
// from the region of site as far as possible.
func chooseSeeds(site system.Site, roster []system.Site) []system.Site {
	type candidate struct {
		rank uint64
		site *system.Site
	}
	var candidates []candidate
	for i, other := range roster {
		rank := xxhash.Sum64String(site.Name+"/"+other.Name) >> 1
		if other.Region != site.Region {
			rank |= 1 << 63
		}
		if other.Name != site.Name && !other.IsFollower {
			candidates = append(candidates, candidate{rank, &roster[i]})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	var seeds []system.Site
	for _, chosen := range candidates[:min(seedCount, len(candidates))] {
		seeds = append(seeds, *chosen.site)
	}
	return seeds
}

func writeIfChanged(path string, content []byte) error {
	if existing, err := os.ReadFile(path); err == nil && slices.Equal(existing, content) {
		return nil
	}
	return fsutil.WriteFileAtomic(path, content, 0o644)
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func runConcurrently[T any](elements []T, process func(T) error) error {
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, element := range elements {
		group.Go(func() error { return process(element) })
	}
	return group.Wait()
}

// ReadAdminToken returns the secret of the token that Init created.
func ReadAdminToken(directory string) (string, error) {
	return ReadTokenFile(filepath.Join(directory, AdminTokenFile))
}

// ReadTokenFile returns the token in the text file at path.
func ReadTokenFile(path string) (string, error) {
	const maxSize = 4 << 10
	content, err := textfile.ReadFile(path, maxSize)
	if err != nil {
		return "", fmt.Errorf("token file: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if token == "" {
		return "", fmt.Errorf("token file %s is empty", path)
	}
	return token, nil
}
