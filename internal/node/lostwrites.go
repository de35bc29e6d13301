package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
)

// The name of a backup in the data directory has the index of its state between these.
const lostWritesPrefix, lostWritesSuffix = "lost-writes-", ".backup"

// hasForked reports whether replaced has writes that the same history lacks in the state with the lineage later.
func (s *localState) hasForked(replaced *store.View, later system.Lineage) bool {
	position := replaced.Position()
	local, localErr := loadLineage(replaced) // A damaged state proves nothing, and writeLostState reports it.
	isContradicted := s.divergence.coversPosition(position) &&
		!local.IsContainedIn(position.Index, position.Hash.String(), later)
	return isContradicted || localErr == nil && len(later.TermStarts) > 0 && local.HasForked(position.Index, later)
}

// savesWritesAt reports whether a restore or a vouch in later has lost the last write before position, and this node
// must save it. A restore discards writes on purpose, so then only a voter's state counts: it may have
// acknowledged some that the operator could not know of.
func (s *localState) savesWritesAt(position block.Position, later system.Lineage) bool {
	isDiscarded := slices.ContainsFunc(later.Restores, func(restore system.Restore) bool {
		return position.History == restore.DiscardedHistory && position.Index <= restore.DiscardedIndex
	})
	return !isDiscarded && slices.ContainsFunc(later.Restores, func(restore system.Restore) bool {
		return restore.HasLost(position.Index) && s.savesWritesLostBy(restore)
	})
}

func (s *localState) savesWritesLostBy(restore system.Restore) bool {
	return restore.IsVouch || s.config.Role == peer.Voter
}

func loadLineage(view *store.View) (lineage system.Lineage, err error) {
	err = view.Guard(func() (err error) { lineage, err = system.LoadLineage(view); return err })
	if err = cmp.Or(err, view.Err()); err != nil {
		return system.Lineage{}, err
	}
	return lineage, nil
}

// fetchLaterLineage returns the Lineage of next. If next is nil, it asks other nodes for that of
// the highest known history, beyond position.
func (n *Node) fetchLaterLineage(position block.Position, next *store.View) (system.Lineage, error) {
	if next != nil {
		return loadLineage(next)
	}
	ctx, cancel := context.WithTimeout(context.Background(), service.DefaultReadTimeout)
	defer cancel()
	history := n.getKnownHistory()
	lineage, err := n.fleet.FetchLineage(ctx, history, position.Index+1, n.listUpstreamAddresses(ctx))
	if history == position.History {
		return lineage, nil // A repair must not wait for a node with a later index, which may not exist.
	}
	return lineage, err
}

// listUpstreamAddresses returns the peer addresses of the voters and of the gossip parents.
func (n *Node) listUpstreamAddresses(ctx context.Context) (addresses []netip.AddrPort) {
	for _, voter := range n.peerRegistry.ListVoters() {
		if address, err := n.peerRegistry.ResolveAddress(ctx, voter.Address, time.Minute); err == nil {
			addresses = append(addresses, address)
		}
	}
	for _, parent := range n.gossip.Stats().Parents { // A restore may have moved the voters.
		addresses = append(addresses, parent.Address)
	}
	return addresses
}

// saveLostWrites is store.Options.BeforeReplace.
func (n *Node) saveLostWrites(replaced, next *store.View) error {
	if n.voter != nil && n.voter.consensus.Status().IsLeader {
		// It is about to find that it is deposed, or that its log is incomplete.
		return errors.New("the leader's state cannot be behind a snapshot")
	}
	return n.saveReplacedState(replaced, next,
		"free disk space, or save them with `epilog backup --allow-stale` and empty the data directory")
}

// saveRetainedState is store.Options.BeforeDiscard. The node no longer serves replaced, so `epilog backup` omits it.
func (n *Node) saveRetainedState(replaced, next *store.View) error {
	return n.saveReplacedState(replaced, next, "free disk space, and keep the data directory, which holds the writes")
}

// saveReplacedState saves the writes and the revocations of replaced that next lacks. The alarm of a failure ends
// with advice.
func (n *Node) saveReplacedState(replaced, next *store.View, advice string) error {
	later, err := n.fetchLaterLineage(replaced.Position(), next)
	if err != nil && !n.hasForked(replaced, later) {
		return err
	}
	lost, err := n.findLostState(replaced, later)
	if err != nil {
		return n.reportLostWritesFailure(err, advice)
	}
	if lost != nil || next != nil || n.getKnownHistory() > replaced.Position().History {
		err = n.saveLostRevocations(cmp.Or(lost, replaced), next)
	}
	if err != nil {
		return err
	}
	return n.reportLostWritesFailure(n.writeLostWrites(replaced, lost, later), advice)
}

// writeLostWrites saves lost, which is the result of findLostState, and the lost writes of the Raft log that it lacks.
func (n *Node) writeLostWrites(replaced, lost *store.View, later system.Lineage) error {
	savedPosition := replaced.Position()
	if lost != nil {
		if err := n.writeLostState(lost); err != nil {
			return err
		} else if lost.Err() == nil {
			savedPosition = lost.Position()
		}
	}
	return n.writeLostTransactions(savedPosition, later)
}

// findLostState returns this node's newest state, if that may be the only copy of writes that the state with the
// lineage later lacks. Otherwise it returns nil. That state is replaced, plus the blocks of a voter's Raft log.
func (n *Node) findLostState(replaced *store.View, later system.Lineage) (*store.View, error) {
	blocks, err := n.listLostBlocks(replaced.Position(), later, block.SelectChain)
	if err != nil {
		return nil, err
	}
	if len(blocks) > 0 {
		extended, err := n.store.BuildExtendedView(context.Background(), blocks)
		if err == nil && extended.Position() == blocks[len(blocks)-1].Position() {
			return extended, nil
		} else if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
			return nil, err // A later attempt may succeed, as after the operator has freed disk space.
		}
		n.config.Logger.Error("cannot add the lost writes of the Raft log to the replaced state",
			"index", replaced.Position().Index, "last_index", blocks[len(blocks)-1].Index, "error", err)
	}
	if n.hasForked(replaced, later) || n.savesWritesAt(replaced.Position(), later) {
		return replaced, nil
	}
	return nil, nil //nolint:nilnil // Nothing is lost.
}

// reportLostWritesFailure raises an alarm and returns its error, or ends the alarm if err is nil.
func (s *localState) reportLostWritesFailure(err error, advice string) error {
	if err != nil {
		err = fmt.Errorf("save the writes that the cluster has lost: %w; %s", err, advice)
	}
	s.lostWritesFailure.Store(&err)
	return err
}

// writeLostState writes a backup of lost, unless an earlier call has.
func (s *localState) writeLostState(lost *store.View) error {
	s.lostWritesMutex.Lock()
	defer s.lostWritesMutex.Unlock()
	name := fmt.Sprint(lostWritesPrefix, lost.Position().Index, lostWritesSuffix)
	path := filepath.Join(s.config.DataDirectory, name)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	err := writeBackupFile(path, lost)
	if lost.Err() != nil {
		s.config.Logger.Error("cannot save the writes that the cluster has lost", "error", lost.Err())
		return nil //nolint:nilerr // The store retains the files of an unreadable state.
	} else if err == nil {
		s.config.Logger.Warn("saved the writes that the cluster has lost", "path", path)
	}
	return err
}

func writeBackupFile(path string, view *store.View) error {
	return writeLostWritesFile(path, func(file io.Writer) error {
		header := backup.NewHeader(view.Position(), view.Stamp())
		return view.Guard(func() error { return backup.Write(file, header, view) })
	})
}

// writeLostWritesFile creates path atomically and durably. The caller must hold lostWritesMutex.
func writeLostWritesFile(path string, writeContent func(io.Writer) error) error {
	// A crash leaves no temporary file under another name.
	temporaryPath := filepath.Join(filepath.Dir(path), "."+lostWritesPrefix+"incomplete")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	if err := errors.Join(writeContent(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(path))
}

// listLostWritesAlarms names each file of writeLostWrites until an operator moves it away.
func (s *localState) listLostWritesAlarms() (alarms []string) {
	alarms = listFailure(&s.lostWritesFailure)
	if err := s.store.GetRetainedFilesError(); err != nil {
		alarms = append(alarms, err.Error())
	}
	entries, _ := os.ReadDir(s.config.DataDirectory) // The store reports an unreadable directory.
	for _, entry := range entries {
		name := entry.Name()
		hasSuffix := strings.HasSuffix(name, lostWritesSuffix) || strings.HasSuffix(name, lostTransactionsSuffix)
		if strings.HasPrefix(name, lostWritesPrefix) && hasSuffix {
			alarms = append(alarms, fmt.Sprintf("%s holds writes that the cluster has lost; move it elsewhere or "+
				"delete it", filepath.Join(s.config.DataDirectory, name)))
		}
	}
	return alarms
}

// listFailure returns the text of the error in result, if it holds one.
func listFailure(result *atomic.Pointer[error]) []string {
	if failure := result.Load(); failure != nil && *failure != nil {
		return []string{(*failure).Error()}
	}
	return nil
}
