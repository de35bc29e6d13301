package consensus

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	maxMemberCount = 15
	// maxID keeps Raft IDs exact in JSON clients that use 64-bit floats.
	maxID = 1<<53 - 1
)

// Member is a voter, or a learner that is to become one.
type Member struct {
	// ID is the Raft ID. It is 0 until an added member first contacts the leader.
	ID   uint64
	Name string
	// Address is the peer host:port. Raft uses the next port.
	Address string
	Region  string
	Learner bool
	// RetiredID is the voter ID that this learner replaces. It never votes but
	// counts toward the quorum size until the learner has caught up, so a
	// recovery does not reduce the number of copies of an acknowledged write.
	RetiredID uint64
}

// Configuration is a member list, which is committed unless stated otherwise. It is immutable.
type Configuration struct {
	History uint64
	// Index is the Raft index that committed Members, or 0 for InitialMembers.
	Index   uint64
	Members []Member
}

// assignInitialIDs derives IDs from names, so that every founding voter
// computes the same Configuration.
func assignInitialIDs(initial []Member) []Member {
	members := make([]Member, len(initial))
	for i, member := range initial {
		id := deriveID([]byte(member.Name))
		members[i] = Member{ID: id, Name: member.Name, Address: member.Address, Region: member.Region}
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return members
}

func deriveID(seed []byte) uint64 {
	digest := sha256.Sum256(seed)
	return binary.LittleEndian.Uint64(digest[:])%maxID + 1
}

// getVouchedID returns the ID under which m takes part if it is vouched for. No leader may be left to assign one
// to a member that has none, so every voter derives the same. It is 0 for the zero Member.
func (m Member) getVouchedID() uint64 {
	if m.ID != 0 || m.Name == "" {
		return m.ID
	}
	return deriveID(binary.LittleEndian.AppendUint64([]byte(m.Name), m.RetiredID))
}

func (c Configuration) compare(other Configuration) int {
	return cmp.Or(cmp.Compare(c.History, other.History), cmp.Compare(c.Index, other.Index))
}

func (c Configuration) findMember(name string) (Member, bool) {
	for _, member := range c.Members {
		if member.Name == name {
			return member, true
		}
	}
	return Member{}, false
}

func (c Configuration) findID(id uint64) (Member, bool) {
	for _, member := range c.Members {
		if member.ID == id && id != 0 {
			return member, true
		}
	}
	return Member{}, false
}

// replaceMember returns c without the member called name and with replacements.
func (c Configuration) replaceMember(name string, replacements ...Member) Configuration {
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool { return member.Name == name })
	c.Members = append(c.Members, replacements...)
	slices.SortFunc(c.Members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return c
}

// replaceAddresses returns c with the Address of each of moved whose Name and ID are those of a member.
func (c Configuration) replaceAddresses(moved []Member) Configuration {
	for _, next := range moved {
		if member, found := c.findMember(next.Name); found && member.ID == next.ID {
			member.Address = next.Address
			c = c.replaceMember(member.Name, member)
		}
	}
	return c
}

func (c Configuration) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range c.Members {
		if member.RetiredID != 0 {
			state.Voters = append(state.Voters, member.RetiredID)
		}
		if !member.Learner {
			state.Voters = append(state.Voters, member.ID)
		} else if member.ID != 0 {
			state.Learners = append(state.Learners, member.ID)
		}
	}
	return state
}

func (c Configuration) hasSameVoters(other Configuration) bool {
	return slices.Equal(
		slices.Sorted(slices.Values(c.buildConfState().Voters)),
		slices.Sorted(slices.Values(other.buildConfState().Voters)),
	)
}

// isVoter reports whether id belongs to a member that is no learner.
func (c Configuration) isVoter(id uint64) bool {
	member, found := c.findID(id)
	return found && !member.Learner
}

// countVoters includes each RetiredID.
func (c Configuration) countVoters() int {
	return c.countMembers(func(member Member) bool { return !member.Learner || member.RetiredID != 0 })
}

func (c Configuration) computeQuorumSize() int { return c.countVoters()/2 + 1 }

func (c Configuration) countMembers(matches func(Member) bool) int {
	count := 0
	for _, member := range c.Members {
		if matches(member) {
			count++
		}
	}
	return count
}

// hasQuorum reports whether the voters that match are a majority.
func (c Configuration) hasQuorum(matches func(Member) bool) bool {
	return c.countMembers(
		func(member Member) bool { return !member.Learner && matches(member) },
	) >= c.computeQuorumSize()
}

func validateMembers(members []Member) error {
	if len(members) > maxMemberCount {
		return fmt.Errorf("%d members exceed the limit of %d", len(members), maxMemberCount)
	}
	names, ids, hasVoter := map[string]bool{}, map[uint64]bool{}, false
	for _, member := range members {
		if member.Name == "" || names[member.Name] {
			return fmt.Errorf("member name %q is empty or already in use", member.Name)
		}
		names[member.Name] = true
		for _, id := range []uint64{member.ID, member.RetiredID} {
			if id > maxID || id != 0 && ids[id] {
				return fmt.Errorf("member %s: ID %d is out of range or already in use", member.Name, id)
			}
			ids[id] = true
		}
		if !member.Learner && (member.ID == 0 || member.RetiredID != 0) {
			return fmt.Errorf("voter %s has ID %d and RetiredID %d", member.Name, member.ID, member.RetiredID)
		}
		hasVoter = hasVoter || !member.Learner
	}
	if !hasVoter {
		return fmt.Errorf("no voter among %d members", len(members))
	}
	return nil
}

func appendMembers(buffer []byte, members []Member) []byte {
	return wire.AppendList(buffer, members, func(buffer []byte, member *Member) []byte {
		buffer = wire.AppendBool(wire.AppendUvarints(buffer, member.ID, member.RetiredID), member.Learner)
		return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, member.Name), member.Address), member.Region)
	})
}

func readMembers(reader *wire.Reader) []Member {
	const minMemberSize = 6
	members := wire.ReadList(reader, minMemberSize, func(reader *wire.Reader) Member {
		return Member{
			ID: reader.Uvarint(), RetiredID: reader.Uvarint(), Learner: reader.Bool(),
			Name: reader.Text(), Address: reader.Text(), Region: reader.Text(),
		}
	})
	if err := validateMembers(members); err != nil {
		reader.Failf("%v", err)
	}
	return members
}

func appendConfiguration(buffer []byte, configuration Configuration) []byte {
	return appendMembers(wire.AppendUvarints(buffer, configuration.History, configuration.Index), configuration.Members)
}

func readConfiguration(reader *wire.Reader) Configuration {
	return Configuration{History: reader.Uvarint(), Index: reader.Uvarint(), Members: readMembers(reader)}
}
