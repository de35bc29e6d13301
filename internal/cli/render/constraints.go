package render

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/cli/render/runtimeapi"
	"github.com/hulvane/epilog/internal/store/match"
)

// mapConstraints is what the last process of HAProxy required of the map's entries.
//
// HAProxy does not start on a file with an entry that its converter cannot parse, and cannot be asked while it is
// down. So these are recorded beside the file, and apply to every rendering until a process reports others.
type mapConstraints struct {
	ValueType runtimeapi.ValueType `json:"value_type,omitempty"`
	// IsExact is set if every lookup in the map is for a whole key, as with map_str.
	IsExact bool `json:"exact,omitempty"`
	// IsNested is set if every lookup is for a whole key, a prefix, a suffix or a network.
	IsNested bool `json:"nested,omitempty"`
	// Refused holds the entries that HAProxy has refused for another reason than ValueType.
	Refused []Item `json:"refused,omitempty"`
}

// formatSnapshot is the Formatter of the file: Format, with the entries that HAProxy would not load as faults.
func (r *Renderer) formatSnapshot(output *Output, snapshot *Snapshot) error {
	constraints := r.constraints.Load()
	if constraints == nil || constraints.ValueType == runtimeapi.AnyValue && len(constraints.Refused) == 0 {
		return r.Format(output, snapshot)
	}
	refused := map[Item]bool{}
	for _, item := range constraints.Refused {
		refused[item] = true
	}
	for _, item := range snapshot.Items {
		var cause error
		if refused[item] {
			cause = errors.New("HAProxy refuses the entry")
		} else if !constraints.ValueType.AcceptsValue(item.Value) && r.hasLine(item.Key) {
			cause = fmt.Errorf("the value is %.200q, but the map in HAProxy needs an %s",
				item.Value, constraints.ValueType)
		}
		if cause != nil {
			output.unrenderable.faults = append(output.unrenderable.faults,
				fault{item: item, cause: cause, isRefusal: true})
		}
	}
	return r.Format(output, snapshot)
}

// getMatching returns Matching, unless HAProxy has told more.
func (r *Renderer) getMatching() KeyMatching {
	switch constraints := r.constraints.Load(); {
	case constraints == nil || r.Matching != MatchOverlapping:
	case constraints.IsExact:
		return MatchExact
	case constraints.IsNested:
		return MatchNested
	}
	return r.Matching
}

// hasLine is false for a key that a map of networks leaves out.
func (r *Renderer) hasLine(key string) bool {
	if r.Matching != MatchNetwork {
		return true
	}
	_, isNetwork := match.ParseNetworkName(key)
	return isNetwork
}

// loadConstraints reads the record for a run that updates HAProxy, or that writes the file for its start.
func (r *Renderer) loadConstraints() error {
	if r.LiveMap == nil && (r.File.isWatched || r.File.ReloadCommand != "") {
		return nil
	}
	path, err := resolveLinks(r.File.Path)
	if err != nil {
		return err
	}
	var constraints mapConstraints
	if err := fsutil.ReadJSON(buildSiblingPath(path, constraintsSuffix), &constraints); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w; delete it to continue", err)
	}
	r.constraints.Store(&constraints)
	return nil
}

// setConstraints applies constraints, also if they cannot be recorded.
func (r *Renderer) setConstraints(constraints mapConstraints) (isChanged bool) {
	previous := r.constraints.Swap(&constraints)
	if previous == nil {
		previous = &mapConstraints{}
	}
	if previous.ValueType == constraints.ValueType && previous.IsExact == constraints.IsExact &&
		previous.IsNested == constraints.IsNested && slices.Equal(previous.Refused, constraints.Refused) {
		return false
	}
	if err := r.File.writeConstraints(constraints); err != nil {
		r.Logger.Error("cannot record which entries HAProxy loads", "path", r.File.Path, "error", err)
	}
	return true
}

func (f *File) writeConstraints(constraints mapConstraints) error {
	path, err := resolveLinks(f.Path)
	if err != nil {
		return err
	}
	status, _ := os.Stat(path) // The file may not exist yet.
	file, err := createPrivateSibling(path, constraintsSuffix, status)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := json.NewEncoder(file).Encode(constraints); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// sentRecord is the newest state that HAProxy may have. The file can lag it by seconds, so after a crash of render the
// file's index alone would let a stale endpoint take the running map back. It needs no sync: a power loss ends HAProxy.
type sentRecord struct {
	ClusterID string `json:"cluster_id"`
	Index     uint64 `json:"index"`
}

// readSentIndex returns 0 unless a state of the cluster with clusterID is recorded.
func (f *File) readSentIndex(clusterID string) uint64 {
	var record sentRecord
	path, err := resolveLinks(f.Path)
	if err == nil {
		err = fsutil.ReadJSON(buildSiblingPath(path, sentSuffix), &record)
	}
	if err != nil || record.ClusterID != clusterID {
		return 0
	}
	return record.Index
}

// writeSentRecord overwrites the record in place, with a fixed size, so that it needs no new block on a full disk.
func (f *File) writeSentRecord(record sentRecord) error {
	path, err := resolveLinks(f.Path)
	if err != nil {
		return err
	}
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(buildSiblingPath(path, sentSuffix), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-255s\n", content)
	return errors.Join(err, file.Close())
}
