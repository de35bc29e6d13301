package system

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// Sites is the roster, by site name. It defines "every site".
	Sites Table[Site] = "site/"
	// VoterSets has one record, called "". The leader keeps it equal to Raft's
	// configuration, which is how replicas learn the voters.
	VoterSets Table[VoterSet] = "voters"
	// Revocations holds, by name, the revocations of nodes that are not on the
	// roster: voters and former voters. No certificate of a former voter is valid.
	Revocations Table[Revocation] = "revocation/"
	// VoterKeys holds, by PublicKey, each key that a leader has seen in a voter's certificate.
	VoterKeys Table[VoterKey] = "voter-key/"
	// JoinedSites holds, under its own name, the name of each site that has ever had a join token. A follower
	// outlives its token, so this record is never deleted: it makes a check of the site look for followers.
	// Each new secret of a join token puts it again, which makes a concurrent end of the site start again.
	JoinedSites Table[string] = "joined-site/"
	// TokenSites has a record that each creation of a token with that Token.Site puts, for the same purpose. Only
	// its ModIndex matters.
	TokenSites Table[bool] = "site-token/"
	// SiteNames makes two concurrent foundings of one site conflict, although their entries have different records:
	// an entry that joins a site of another name puts the record of that name. Only its ModIndex matters.
	SiteNames Table[bool] = "site-name/"
	// Restores has one record for each restore or vouch, by its History in decimal.
	Restores Table[Restore] = "restore/"
)

// Site is a roster entry: a node as an operator enrolled it, or a site of only followers.
type Site struct {
	Name string `json:"name"`
	// Address is the node's peer host:port.
	Address       string `json:"address"`
	Region        string `json:"region,omitempty"`
	FailureDomain string `json:"failure_domain,omitempty"`
	// Labels are those of the entry's site; see ChangeRoster. It omits RegionLabel, and a SiteLabel that equals Name.
	Labels map[string]string `json:"labels,omitempty"`
	// SiteRegion is the RegionLabel of the entry's site, if that differs from Region. The server sets it.
	SiteRegion *string `json:"site_region,omitempty"`
	// IsFollower marks a site of only followers. It has no Address and no certificate, so no node gossips with it.
	IsFollower bool `json:"follower,omitempty"`
	// Prefixes limits what the followers of such a site store. Without one, they may store every key.
	Prefixes []string `json:"prefixes,omitempty"`
	// Maintenance says that the site is expected to be down, so it fails no check.
	Maintenance bool `json:"maintenance,omitempty"`
	// MaintenanceNote is set by the node that starts the maintenance.
	MaintenanceNote Note `json:"maintenance_note,omitzero"`
	// Retired takes the site off the roster and revokes its certificates.
	Retired bool `json:"retired,omitempty"`
	// RevokedBefore revokes the site's certificates that were issued earlier.
	RevokedBefore time.Time `json:"revoked_before,omitzero"`
}

// Equal compares every member.
func (s Site) Equal(other Site) bool { return reflect.DeepEqual(s, other) }

// Note says who made a change, when and why.
type Note struct {
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	Reason string    `json:"reason,omitempty"`
}

// AllNodes is the Name of a Revocation that applies to every node.
const AllNodes = "*"

// Revocation revokes the certificates of a node that were issued before a time.
type Revocation struct {
	Name         string    `json:"name"`
	IssuedBefore time.Time `json:"issued_before"`
	// FormerAddress is where a voter ran when it was removed or replaced.
	FormerAddress string `json:"former_address,omitempty"`
	// EarlierAddresses are the previous values of FormerAddress, oldest first.
	EarlierAddresses []string `json:"earlier_addresses,omitempty"`
}

// ListAddresses returns each address at which a voter of this name was removed or replaced, oldest first.
func (r Revocation) ListAddresses() []string {
	if r.FormerAddress == "" {
		return nil
	}
	return append(slices.Clone(r.EarlierAddresses), r.FormerAddress)
}

// AddAddresses returns r with addresses as its newest ones. It ignores an empty one.
func (r Revocation) AddAddresses(addresses ...string) Revocation {
	for _, added := range addresses {
		if added != "" {
			r.EarlierAddresses = slices.DeleteFunc(r.ListAddresses(), func(other string) bool { return other == added })
			r.FormerAddress = added
		}
	}
	return r
}

// Extend returns the operation that makes r, which may be the zero Revocation, also cover the certificates
// of voter that were issued before issuedBefore, and records that voter's address.
func (r Revocation) Extend(voter Site, issuedBefore time.Time) kv.Op {
	if r.Name = voter.Name; issuedBefore.After(r.IssuedBefore) {
		r.IssuedBefore = issuedBefore.UTC()
	}
	return Revocations.Put(r.Name, r.AddAddresses(voter.Address))
}

// ComputeRemovalTime returns the IssuedBefore for a voter that is removed at wallTime. It is after the previous
// one whatever the clock reads, because a certificate may state that its voter returned after previous.
func ComputeRemovalTime(previous, wallTime time.Time) time.Time {
	if wallTime.After(previous) {
		return wallTime
	}
	return previous.Add(time.Nanosecond)
}

// RevocationTimes holds, by node name, the time before which certificates are revoked.
type RevocationTimes map[string]time.Time

// AddRevocation never makes a certificate valid again.
func (r RevocationTimes) AddRevocation(name string, issuedBefore time.Time) {
	if issuedBefore.After(r[name]) {
		r[name] = issuedBefore
	}
}

// IsRevoked reports whether the certificate of name that was issued at issuedAt is revoked.
func (r RevocationTimes) IsRevoked(name string, issuedAt time.Time) bool {
	return issuedAt.Before(r[name]) || issuedAt.Before(r[AllNodes])
}

// VoterSet is the voters, learners included.
type VoterSet struct {
	Leader string `json:"leader"`
	Voters []Site `json:"voters"`
	// AddedLearners names the Voters that count toward no majority yet.
	AddedLearners []string `json:"added_learners,omitempty"`
	// RejoiningLearners names the Voters that do not vote, but still count toward the size of a majority.
	RejoiningLearners []string `json:"rejoining_learners,omitempty"`
	// Cutoff is zero in a state of format 1 or 2, and in the first state after a restore.
	Cutoff VoterCutoff `json:"cutoff,omitzero"`
}

// VoterCutoff tells a voter that a state has lost from one that it does not know yet.
//
// A node must accept a voter that its state does not list, because that voter may have been added during the node's
// absence, and be the only source of the log that says so. But a restore or a vouch may also have lost its addition,
// or a log of format 1 or 2 may lack a record of its removal. An added voter gets a new certificate, so the time of
// its admission, which a renewal keeps, separates the two cases. The first leader of each history sets the cutoff.
type VoterCutoff struct {
	History uint64 `json:"history"`
	// IssuedBefore is zero in a new cluster, which has had no other voter.
	IssuedBefore time.Time `json:"issued_before,omitzero"`
}

// NotAdmitted is the time of admission in the certificate of a voter whose addition has not been acknowledged.
var NotAdmitted = time.Unix(0, 0).UTC()

// ExcludesCertificate reports whether s refuses the voter called name, whose certificate has the given
// times of issue and of admission. A zero admittedAt stands for issuedAt.
func (s VoterSet) ExcludesCertificate(name string, issuedAt, admittedAt time.Time) bool {
	isOutdated := cmp.Or(admittedAt, issuedAt).Before(s.Cutoff.IssuedBefore)
	// A node without a roster lists nobody yet, not even the members.
	isUnadmitted := admittedAt.Equal(NotAdmitted) && len(s.Voters) > 0
	return (isOutdated || isUnadmitted) && !s.Contains(name)
}

// IsLearner reports whether the member called name does not vote.
func (s VoterSet) IsLearner(name string) bool {
	return slices.Contains(s.AddedLearners, name) || slices.Contains(s.RejoiningLearners, name)
}

// Contains reports whether s has a voter called name.
func (s VoterSet) Contains(name string) bool {
	return slices.ContainsFunc(s.Voters, func(voter Site) bool { return voter.Name == name })
}

// VoterKey names the certificate of a key that signs blocks, which a signature does not.
type VoterKey struct {
	// PublicKey is in hexadecimal.
	PublicKey string    `json:"public_key"`
	Name      string    `json:"name"`
	IssuedAt  time.Time `json:"issued_at"`
	// AdmittedAt is that of the certificate; see VoterSet.ExcludesCertificate.
	AdmittedAt time.Time `json:"admitted_at,omitzero"`
	// Certificate is in DER, for nodes whose state lacks this record. It is empty in a record of format 2.
	Certificate []byte `json:"certificate,omitempty"`
	// IsRevoked makes the nodes refuse the later blocks that the key signs. Only a leader with another key sets it.
	IsRevoked bool `json:"revoked,omitempty"`
}

// Genesis is a bundle's genesis.json. Every node takes its first peers from it,
// and the first leader of a new cluster commits it.
type Genesis struct {
	Voters []Site  `json:"voters"`
	Sites  []Site  `json:"sites,omitempty"`
	Tokens []Token `json:"tokens,omitempty"`
	// HasShortIndexes starts the cluster at index 1; see FirstIndexes. It is for `epilog dev`, which creates a new
	// cluster ID with each cluster.
	HasShortIndexes bool `json:"short_indexes,omitempty"`
}

// BuildOps returns the operations that store the sites and tokens of g.
func (g *Genesis) BuildOps() []kv.Op {
	var ops []kv.Op
	for _, site := range g.Sites {
		ops = append(ops, Sites.Put(site.Name, site))
	}
	for _, token := range g.Tokens {
		ops = append(ops, Tokens.Put(token.SecretHash, token))
	}
	return ops
}
