package membership

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/memberlist"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// maxMemberCount bounds the table. It leaves room for the voters, and for sites that still run after their
	// retirement. Dead members leave it only to make room, because they are how an island finds the fleet again.
	maxMemberCount = peer.MaxReplicaCount + 384
	peersFileName  = "peers.json"
	// unreadFileName is an earlier peersFileName that an I/O error has kept from being loaded.
	unreadFileName = "peers.unread.json"
)

// table mirrors memberlist's events and keeps the members that memberlist forgets.
type table struct {
	// membersChanged signals any change, and peersChanged one that is stored on disk.
	membersChanged, peersChanged chan struct{}

	// fileMutex guards the files and pendingFiles. It is acquired before mutex.
	fileMutex sync.Mutex
	// pendingFiles holds the names of the files that loadPeers has yet to read.
	pendingFiles []string

	mutex sync.Mutex
	// members always holds this node, alive. Only putMemberLocked adds to it, which keeps the next fields in step.
	members map[string]Member
	// aliveCount is the number of live members, and aliveDigest the sum of their hashMember.
	aliveCount  int
	aliveDigest uint64
	// missing caches the result of listMissingPeers, unless it is nil.
	missing []peer.Info
	seeds   []peer.Info
	// joinedNames has the members that have become alive since the last takeJoinedNames.
	joinedNames map[string]bool
	deathCount  uint64
	// maxMemberCount is the constant of that name, except in tests.
	maxMemberCount int
}

func newTable(self peer.Info) *table {
	t := &table{
		membersChanged: make(chan struct{}, 1), peersChanged: make(chan struct{}, 1),
		members: map[string]Member{}, joinedNames: map[string]bool{}, maxMemberCount: maxMemberCount,
		pendingFiles: []string{peersFileName, unreadFileName},
	}
	t.putMemberLocked(Member{Info: self, Alive: true})
	return t
}

func (t *table) putMemberLocked(member Member) {
	if previous := t.members[member.Name]; previous.Alive {
		t.aliveCount, t.aliveDigest = t.aliveCount-1, t.aliveDigest-hashMember(previous.Info)
	}
	if member.Alive {
		t.aliveCount, t.aliveDigest = t.aliveCount+1, t.aliveDigest+hashMember(member.Info)
	}
	t.members[member.Name], t.missing = member, nil
}

func hashMember(info peer.Info) uint64 {
	encoded := wire.AppendBytes(encodeMetadata(info), info.Name)
	return xxhash.Sum64(netip.AddrPortFrom(info.Address.Addr().WithZone(""), info.Address.Port()).AppendTo(encoded))
}

// getDigest returns a number that is equal at two nodes if they know the same live members.
func (t *table) getDigest() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.aliveDigest
}

// chooseLivePeer returns a live member other than selfName, and the number of live members.
func (t *table) chooseLivePeer(selfName string) (chosen peer.Info, aliveCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, member := range t.members { // The order of a map is random.
		if member.Alive && member.Name != selfName {
			return member.Info, t.aliveCount
		}
	}
	return peer.Info{}, t.aliveCount
}

func (t *table) takeJoinedNames() map[string]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken := t.joinedNames
	t.joinedNames = map[string]bool{}
	return taken
}

func (t *table) setSeeds(seeds []peer.Info) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.seeds, t.missing = seeds, nil
}

func (t *table) listMembers() []Member {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(make([]Member, 0, len(t.members)), maps.Values(t.members))
}

func (t *table) findMember(name string) (Member, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	member, isKnown := t.members[name]
	return member, isKnown
}

// markOthersDead makes every other member a peer to rejoin, as after a start.
func (t *table) markOthersDead(selfName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, member := range t.members {
		t.putMemberLocked(Member{Info: member.Info, Alive: name == selfName})
	}
}

func (t *table) countMembers() Stats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return Stats{AliveMembers: t.aliveCount, DeadMembers: len(t.members) - t.aliveCount, Deaths: t.deathCount}
}

// listMissingPeers returns the members and seeds that are not alive, which the caller must not modify. While the
// table is full of live members, no seed is missing: it could never join, and the node would exchange tables with
// such seeds without end.
func (t *table) listMissingPeers() (missing []peer.Info, aliveCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.missing != nil || t.aliveCount >= t.maxMemberCount {
		return t.missing, t.aliveCount
	}
	t.missing = []peer.Info{}
	for _, member := range t.members {
		if !member.Alive {
			t.missing = append(t.missing, member.Info)
		}
	}
	for _, seed := range t.seeds {
		if member := t.members[seed.Name]; !member.Alive && member.Address != seed.Address {
			t.missing = append(t.missing, seed)
		}
	}
	return t.missing, t.aliveCount
}

// NotifyAlive implements memberlist.AliveDelegate. It refuses a malformed member
// and one for which the table has no room.
func (t *table) NotifyAlive(node *memberlist.Node) error {
	if _, err := decodeNode(node); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isKnown := t.members[node.Name]; isKnown || len(t.members) < t.maxMemberCount {
		return nil
	} else if t.aliveCount == len(t.members) {
		return fmt.Errorf("member table is full at %d live members", t.aliveCount)
	}
	for name, member := range t.members {
		if !member.Alive {
			delete(t.members, name)
			break
		}
	}
	t.missing = nil
	return nil
}

// NotifyJoin implements memberlist.EventDelegate.
func (t *table) NotifyJoin(node *memberlist.Node) { t.recordMember(node, true) }

// NotifyUpdate implements memberlist.EventDelegate.
func (t *table) NotifyUpdate(node *memberlist.Node) { t.recordMember(node, true) }

// NotifyLeave implements memberlist.EventDelegate.
func (t *table) NotifyLeave(node *memberlist.Node) { t.recordMember(node, false) }

func (t *table) recordMember(node *memberlist.Node, alive bool) {
	info, _ := decodeNode(node) // NotifyAlive has validated it.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.members[info.Name].Info != info {
		syncutil.Notify(t.peersChanged)
	}
	member := Member{Info: info, Alive: alive}
	if !alive {
		t.deathCount, member.DiedAt = t.deathCount+1, time.Now()
	} else if !t.members[info.Name].Alive {
		t.joinedNames[info.Name] = true
	}
	t.putMemberLocked(member)
	syncutil.Notify(t.membersChanged)
}

// loadPeers adds the remembered peers as dead members. A later call reads only the files that had a transient error.
func (t *table) loadPeers(directory string) (err error) {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.pendingFiles = slices.DeleteFunc(t.pendingFiles, func(name string) bool {
		loadErr := t.loadPeersFile(filepath.Join(directory, name))
		err = errors.Join(err, loadErr)
		return !fsutil.IsTransient(loadErr)
	})
	return err
}

// retryLoadPeers is loadPeers for a running node. It signals a change once a file is no longer pending.
func (t *table) retryLoadPeers(directory string) {
	pendingCount := t.countPendingFiles()
	_ = t.loadPeers(directory) // New has logged the error.
	if t.countPendingFiles() < pendingCount {
		syncutil.Notify(t.peersChanged)
		syncutil.Notify(t.membersChanged)
	}
}

func (t *table) countPendingFiles() int {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	return len(t.pendingFiles)
}

func (t *table) loadPeersFile(path string) error {
	var peers []peer.Info
	err := fsutil.ReadJSON(path, &peers)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, info := range peers {
		if _, isKnown := t.members[info.Name]; !isKnown && info.Address.IsValid() && len(t.members) < t.maxMemberCount {
			t.putMemberLocked(Member{Info: info})
		}
	}
	return err
}

func (t *table) savePeers(directory string) error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	path, unreadPath := filepath.Join(directory, peersFileName), filepath.Join(directory, unreadFileName)
	if slices.Contains(t.pendingFiles, peersFileName) {
		if slices.Contains(t.pendingFiles, unreadFileName) {
			return fmt.Errorf("both %s and %s are unreadable", path, unreadPath)
		}
		if err := os.Rename(path, unreadPath); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		t.pendingFiles = []string{unreadFileName}
	}
	var peers []peer.Info
	for _, member := range t.listMembers() {
		peers = append(peers, member.Info)
	}
	data, err := json.Marshal(peers)
	if err = errors.Join(err, fsutil.CreateDirectory(directory)); err != nil {
		return err
	}
	if err = fsutil.WriteFileAtomic(path, data, 0o600); err == nil && len(t.pendingFiles) == 0 {
		_ = os.Remove(unreadPath) // If it stays, the next start loads it again.
	}
	return err
}

func encodeMetadata(info peer.Info) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, string(info.Role)), info.Region), info.FailureDomain)
}

// decodeNode ignores trailing metadata, where a newer release may add fields.
func decodeNode(node *memberlist.Node) (peer.Info, error) {
	reader := wire.NewReader(node.Meta)
	address, isValid := netip.AddrFromSlice(node.Addr)
	if !isValid {
		reader.Failf("IP address of %d bytes", len(node.Addr))
	}
	info := peer.Info{
		Name: node.Name, Role: peer.Role(reader.Text()), Region: reader.Text(), FailureDomain: reader.Text(),
		Address: netip.AddrPortFrom(address.Unmap(), node.Port),
	}
	return info, reader.Err()
}

// metadataDelegate is a memberlist.Delegate that supplies only this node's metadata.
type metadataDelegate []byte

func (d metadataDelegate) NodeMeta(int) []byte           { return d }
func (metadataDelegate) NotifyMsg([]byte)                {}
func (metadataDelegate) GetBroadcasts(int, int) [][]byte { return nil }
func (metadataDelegate) LocalState(bool) []byte          { return nil }
func (metadataDelegate) MergeRemoteState([]byte, bool)   {}
