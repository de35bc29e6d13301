package service

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// registryStorage keeps a node's registry, its renderers and its followers, in a file of which the voters hold copies.
type registryStorage struct {
	// followers has a lock of its own, so that their polls do not wait for the disk.
	followers *registry.Table
	// path is empty if the table is in memory only.
	path string
	// isUnsaved is set while the records may differ from saved, the content of the file.
	isUnsaved bool
	saved     []byte
	// revision counts the changes of the file. It is 0 until the voters' copies have been merged into a new one.
	revision uint64
	// loadedRevision is that of the file at loadedAt.
	loadedRevision uint64
	loadedAt       time.Time
	// exported is set before the file is written, so that the copies need not wait for the disk.
	exported atomic.Pointer[[]byte]
	changed  chan struct{}
	// isSuccessionPending is set while a follower may lack renderers of its earlier process.
	isSuccessionPending atomic.Bool
}

// registryFile is the content of the file and of its copies.
type registryFile struct {
	Revision  uint64            `json:"revision"`
	Renderers []storedRenderer  `json:"renderers"`
	Followers []registry.Stored `json:"followers,omitempty"`
	// Departures has a field of its own, because an earlier release would take its entries for registered ones.
	Departures []registry.Stored `json:"departures,omitempty"`
}

type storedRenderer struct {
	apitypes.RendererReport
	ID      string   `json:"file_id,omitempty"`
	Owner   string   `json:"owner,omitempty"`
	TwinIDs []string `json:"twin_ids,omitempty"`
	// SiteName is apitypes.Renderer.Site. The voters read it from their copies.
	SiteName string `json:"site,omitempty"`
	// EphemeralMs starts again at each load, because the file does not say when the last report arrived.
	EphemeralMs int64 `json:"ephemeral_ms,omitzero"`
	// IsPredecessor and IsSuccessor mark the two sides of a succession that awaits successionSilence.
	IsPredecessor bool `json:"is_predecessor,omitzero"`
	IsSuccessor   bool `json:"is_successor,omitzero"`
}

func decodeRegistryFile(content []byte) (file registryFile, err error) {
	if bytes.HasPrefix(content, []byte("{")) {
		err = json.Unmarshal(content, &file)
	} else {
		err = json.Unmarshal(content, &file.Renderers) // Version 1 has only the list.
	}
	if err != nil {
		return registryFile{}, err
	}
	return file, nil
}

// LoadRegistry reads the renderers and the followers from the file at path, and keeps that file current from
// then on, also after an error. Each of them is failing until it reports. The known deny lists are beside that file.
func (s *Service) LoadRegistry(path string) error {
	s.denyLists.loadFile(filepath.Join(filepath.Dir(path), "deny-lists"), s.store.Head().Index > block.Origin.Index)
	if err := s.renderers.loadFile(path, time.Now()); err != nil {
		return err
	}
	return s.renderers.recordOrigin(s.store.Head().Index > block.Origin.Index)
}

// MergeRegistry adds the entries of the newest of copies, if the file that was loaded is older.
func (s *Service) MergeRegistry(copies [][]byte) error { return s.renderers.mergeCopies(copies) }

// ExportRegistry returns what the voters must hold, or nil if nothing was ever registered, and
// a channel that signals each change.
func (s *Service) ExportRegistry() (content []byte, changed <-chan struct{}) {
	return s.renderers.exportCopy(), s.renderers.changed
}

func (t *rendererTable) loadFile(path string, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.path, t.loadedAt, t.changed = path, now, make(chan struct{}, 1)
	content, err := fsutil.ReadOptionalFile(path)
	if err != nil || content == nil {
		return err
	}
	file, err := decodeRegistryFile(content)
	t.saved, t.revision, t.loadedRevision = content, file.Revision, file.Revision
	t.addStoredLocked(file.Renderers)
	t.addStoredFollowers(&file, now)
	return err
}

// recordOrigin tells a new data directory from one that predates version 2 of the file. Its table is complete
// although its file has version 1 or is absent. A new one gets its file at once, because at its next start hasData is
// set too.
func (t *rendererTable) recordOrigin(hasData bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if bytes.HasPrefix(t.saved, []byte("{")) {
		return nil
	} else if hasData {
		t.revision = 1
		return nil
	}
	t.isUnsaved = true
	return t.saveLocked()
}

// addStoredLocked puts renderers before those that have registered since the start.
func (t *rendererTable) addStoredLocked(renderers []storedRenderer) {
	var added []*rendererRecord
	beforeLoad := t.loadedAt.Add(-time.Nanosecond)
	for _, stored := range renderers {
		stored.FileID, stored.Ephemeral = stored.ID, time.Duration(stored.EphemeralMs)*time.Millisecond
		stored.Site = stored.SiteName
		record := &rendererRecord{
			RendererReport: stored.RendererReport, owner: stored.Owner, twinIDs: stored.TwinIDs,
			receivedAt: t.loadedAt, failingSince: t.loadedAt,
		}
		if stored.IsPredecessor {
			record.receivedAt = beforeLoad
		}
		if stored.IsSuccessor {
			record.registeredAt = beforeLoad
		}
		if position := slices.IndexFunc(t.records, record.isSameFile); position >= 0 {
			t.records[position].registeredAt = record.registeredAt
		} else {
			added = append(added, record)
		}
	}
	t.records = append(added, t.records...)
}

// addStoredFollowers starts their timeouts again, because the file does not say when they were last heard.
func (t *rendererTable) addStoredFollowers(file *registryFile, now time.Time) {
	entries := registry.LoadDepartures(file.Departures, now)
	entries = append(entries, registry.LoadFollowers(file.Followers, now, now)...)
	if len(entries) > 0 {
		_, _ = t.followers.RecordFollowers(entries, now) // They had fitted.
	}
}

// saveFollowers writes the file if it differs from the table.
func (t *rendererTable) saveFollowers() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.followers.ListFollowers(time.Now())) == 0 {
		return nil // An entry outlasts its registration, so the file has none either.
	}
	t.isUnsaved = true
	return t.saveLocked()
}

func (t *rendererTable) mergeCopies(copies [][]byte) error {
	var newest registryFile
	for _, content := range copies {
		// A damaged copy counts as a missing one.
		if file, _ := decodeRegistryFile(content); file.Revision > newest.Revision {
			newest = file
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if newest.Revision > t.loadedRevision {
		t.addStoredLocked(newest.Renderers)
		t.addStoredFollowers(&newest, time.Now())
		t.enforceLimitLocked(t.loadedAt)
	}
	if newest.Revision > t.loadedRevision || t.revision == 0 {
		t.revision = max(t.revision, newest.Revision) + 1
	}
	t.isUnsaved = true
	return t.saveLocked()
}

// addRecoveredFiles registers those of files that have no record, and completes the table.
func (t *rendererTable) addRecoveredFiles(files []registry.RenderedFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	countsByOutput := map[string]int{}
	for _, record := range t.records {
		if !record.Once {
			countsByOutput[record.Output]++
		}
	}
	var added []*rendererRecord
	for _, file := range registry.AppendMissingFiles(nil, files, countsByOutput) {
		added = append(added, &rendererRecord{
			RendererReport: apitypes.RendererReport{
				Output: file.Output, Prefix: file.Prefix, Site: file.Site, Failure: apitypes.RenderSilent,
				Ephemeral: time.Duration(file.EphemeralMs) * time.Millisecond,
			},
			owner: file.Owner, receivedAt: t.loadedAt, failingSince: t.loadedAt,
		})
	}
	t.records = append(added, t.records...)
	t.enforceLimitLocked(t.loadedAt)
	t.revision, t.isUnsaved = max(t.revision, 1), true
	_ = t.saveLocked() // The next report of a renderer repeats a failed write, and the upstreams have the files too.
	t.isSuccessionPending.Store(false)
}

// getRevisions counts changes that the file lacks as one more revision.
func (t *rendererTable) getRevisions() (current, loaded uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.flushBatchLocked()
	if t.isUnsaved {
		return t.revision + 1, t.loadedRevision
	}
	return t.revision, t.loadedRevision
}

func (t *rendererTable) exportCopy() []byte {
	if content := t.exported.Load(); content != nil {
		return *content
	}
	return nil
}

// isIncomplete reports whether entries may be missing that only other nodes know.
func (t *rendererTable) isIncomplete() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.path != "" && t.revision == 0 || t.isSuccessionPending.Load()
}

// saveLocked writes each renderer as the next start must see it: unconfirmed.
func (t *rendererTable) saveLocked() error {
	if !t.isUnsaved || t.path == "" {
		return nil
	}
	file := registryFile{Revision: t.revision}
	if t.followers != nil {
		now := time.Now()
		file.Followers, file.Departures = t.followers.ListStored(now), t.followers.ListDepartures(now)
	}
	for position, record := range t.records {
		stored := storedRenderer{
			RendererReport: record.RendererReport, ID: record.FileID, Owner: record.owner, TwinIDs: record.twinIDs,
			EphemeralMs:   record.Ephemeral.Milliseconds(),
			SiteName:      record.Site,
			IsPredecessor: t.hasSuccessorLocked(position),
			IsSuccessor:   slices.ContainsFunc(t.records[:position], record.canSucceed),
		}
		if record.isRepeated() {
			stored.Index, stored.Failure = 0, apitypes.RenderSilent
		}
		file.Renderers = append(file.Renderers, stored)
	}
	content := apitypes.Marshal(file)
	previous, _ := decodeRegistryFile(t.saved) // A damaged file has revision 0.
	if file.Revision > 0 && file.Revision == previous.Revision && !bytes.Equal(content, t.saved) {
		file.Revision++
		content = apitypes.Marshal(file)
	}
	if file.Revision > 1 || len(file.Renderers)+len(file.Followers) > 0 {
		t.exported.Store(&content)
		syncutil.Notify(t.changed)
	}
	if !bytes.Equal(content, t.saved) {
		if err := fsutil.WriteFileAtomic(t.path, content, 0o600); err != nil {
			return err
		}
	}
	t.saved, t.revision, t.isUnsaved = content, file.Revision, false
	return nil
}
