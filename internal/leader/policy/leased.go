package policy

import (
	"fmt"
	"strings"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
)

// maxNamedKeyCount bounds the keys that a notice about leases names.
const maxNamedKeyCount = 20

// leasedValues is what a rollback does with the values of its target whose leases still live.
type leasedValues struct {
	// detached return without their lease, and omitted stay deleted.
	detached, omitted keyNames
	removals          versions.LeaseRemovals
	failure           error
}

// keyNames counts keys, and holds the first of them, quoted.
type keyNames struct {
	count int
	first []string
}

func (n *keyNames) addKey(key []byte) {
	if n.count++; len(n.first) < maxNamedKeyCount {
		n.first = append(n.first, fmt.Sprintf("%.200q", key))
	}
}

func (n *keyNames) String() string {
	text := plural.FormatCount(n.count, "key") + " of a lease that still lives: " + strings.Join(n.first, ", ")
	if n.count > len(n.first) {
		text += fmt.Sprintf(", and %d more", n.count-len(n.first))
	}
	return text
}

// chooseEntry returns the entry that key has after its rollback to index, where it had past. Any may be nil.
//
// A holder puts its key once, and then only renews the lease. It notices neither a deletion nor a detachment, so a key
// that has a lease now stays as it is, unless the target has an entry of another writer. For the same reason a leased
// value of the target returns while its lease lives. One whose lease has ended counts as absent, like an expired one.
//
// A rule set takes no key with a lease, so the value returns as a permanent one. A key that is absent now therefore
// returns only if an applied version removed it. Any other deletion may be its holder's, such as the release of a lock,
// and nobody would ever delete that key again.
func (r *resolver) chooseEntry(key []byte, live, past *kv.Item, index uint64) *kv.Item {
	if past != nil && past.LeaseID == 0 {
		return preferStored(live, past)
	}
	if live != nil && live.LeaseID != 0 {
		if isAdded := past == nil && live.CreateIndex > index; isAdded && r.Prune {
			return nil
		}
		return live
	}
	if past == nil || !lease.HasLastedSince(r.state, past.LeaseID, index) {
		return nil
	}
	leased := &r.target.leased
	if live == nil && leased.removals.FindIndex(r.state, key, past.LeaseID, &leased.failure) <= index {
		leased.omitted.addKey(key)
		return nil
	}
	leased.detached.addKey(key)
	detached := *past
	detached.LeaseID = 0
	return preferStored(live, &detached)
}

// addLeaseNotices names the leased values that the rollback restores, and those that it omits.
func (r *resolver) addLeaseNotices() {
	if detached := &r.target.leased.detached; detached.count > 0 {
		r.Outcome.Notices = append(r.Outcome.Notices, fmt.Sprintf("The target has %s. "+
			"Each is permanent after the rollback, so delete it once its holder has gone.", detached))
	}
	if omitted := &r.target.leased.omitted; omitted.count > 0 {
		r.Outcome.Notices = append(r.Outcome.Notices, fmt.Sprintf("The rollback does not restore %s. "+
			"Each was deleted since the target, possibly by its holder; put it again if it must exist.", omitted))
	}
}
