package service

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

const (
	// maxRendererCount and maxOutputSize bound a node's status, which peers poll. With more records, the status has one
	// entry for each rendererGroup.
	maxRendererCount = 128
	maxOutputSize    = 512
	maxFileIDSize    = 64
	// maxRecordCount bounds the table, of which the voters hold copies.
	maxRecordCount = 1024
	// maxTwinCount bounds rendererRecord.twinIDs.
	maxTwinCount = 8
	// rendererSilence is how long after its last report a renderer counts as failed.
	rendererSilence = 10 * apitypes.RendererReportInterval
	// successionSilence is how long a renderer must have been silent before a later one can succeed it.
	successionSilence = 3 * apitypes.RendererReportInterval
	// overflowOutput names the one record that stands for every renderer past those limits.
	overflowOutput = "untracked-files"
)

// RecordRenderer stores the report of a program that renders keys which caller may
// read. It works on a node that is not ready too.
func (s *Service) RecordRenderer(caller *Caller, report apitypes.RendererReport) error {
	switch {
	case report.Output == "" || len(report.Output) > maxOutputSize:
		return errcode.New(errcode.InvalidRequest, "output has %d bytes, expected 1 to %d",
			len(report.Output), maxOutputSize)
	case len(report.Prefix) > kv.MaxKeySize:
		return errcode.New(errcode.TooLarge, "prefix has %d bytes, over the limit of %d",
			len(report.Prefix), kv.MaxKeySize)
	case len(report.FileID) > maxFileIDSize || report.Output == overflowOutput:
		return errcode.New(errcode.InvalidRequest, "the file ID exceeds %d bytes, or the output is the reserved %q",
			maxFileIDSize, overflowOutput)
	case !report.Failure.IsValid():
		return errcode.New(errcode.InvalidRequest, "failure %.64q is unknown", report.Failure)
	}
	// The record keeps a site only if a wait for that site would not ask this node.
	if report.Site = caller.token.Site; report.Site == apitypes.BaseSite ||
		report.Site != "" && report.Site == s.GetDefaultSiteName(LocalReader) {
		report.Site = ""
	}
	return s.renderers.recordReport(caller, report, time.Now())
}

// DescribeRenderers sets the renderers of self, which is this follower. If isStopping is set, they are only those that
// keep it registered: one without an Ephemeral ends only by an unregistration, because its proxy keeps the last file.
func (s *Service) DescribeRenderers(self *registry.Follower, isStopping bool) {
	s.renderers.describeFollower(self, isStopping, time.Now())
}

// RemoveRenderer ends the registration of output with fileID, or with any if that is empty. caller must
// have registered it, or be able to write its prefix.
func (s *Service) RemoveRenderer(caller *Caller, output, fileID string) error {
	return s.renderers.removeRenderer(caller, output, fileID, time.Now())
}

// rendererTable holds the last report of each registered renderer. No restart ends a registration, and no
// time limit but its own Ephemeral, because the proxy keeps running the last file. It is safe for concurrent use.
type rendererTable struct {
	mutex sync.Mutex
	// records is in the order of registration.
	records []*rendererRecord
	// pendingSaveCount counts the reports that have released mutex in saveBatchLocked.
	pendingSaveCount int
	registryStorage
}

type rendererRecord struct {
	apitypes.RendererReport
	// owner is the name of the token that sent the report, or "".
	owner                    string
	receivedAt, failingSince time.Time
	// registeredAt is zero once the record can no longer succeed another.
	registeredAt time.Time
	// twinIDs are the last file IDs that were unregistered beside this one. They cannot succeed it.
	twinIDs []string
	// secretExpiresAt is that of the token that sent the report, or zero.
	secretExpiresAt time.Time
}

// isRepeated reports whether further reports are expected.
func (r *rendererRecord) isRepeated() bool { return !r.Once && r.Output != overflowOutput }

// isSameFile does not compare the owners of a file ID, which only a program on the file's host can know.
// A single run stands for the file, whichever proxy loads it.
func (r *rendererRecord) isSameFile(other *rendererRecord) bool {
	fileID, otherID := r.FileID, other.FileID
	if r.Once || other.Once {
		fileID, _, _ = strings.Cut(fileID, apitypes.ProxySeparator)
		otherID, _, _ = strings.Cut(otherID, apitypes.ProxySeparator)
	}
	return r.Output == other.Output && fileID == otherID && (fileID != "" || r.owner == other.owner)
}

// isSameJob reports whether other, which may be at another file ID, can stand in for r.
func (r *rendererRecord) isSameJob(other *rendererRecord) bool {
	isUnowned := r.owner == "" && r.FileID == "" && slices.Equal(r.Prefix, other.Prefix)
	return r.isSameFile(other) || r.Output == other.Output && (r.owner == other.owner || isUnowned)
}

// isRecoveredAs reports whether r is only a name from another node, which other takes over. A second record beside it
// could exceed the limits of a table that had fitted.
func (r *rendererRecord) isRecoveredAs(other *rendererRecord) bool {
	return r.FileID == "" && r.Failure == apitypes.RenderSilent && r.isSameJob(other)
}

// canSucceed reports whether r can be the replacement of earlier, which has not reported since r registered.
func (r *rendererRecord) canSucceed(earlier *rendererRecord) bool {
	return !r.Once && !r.registeredAt.IsZero() && earlier.isSameJob(r) &&
		!earlier.receivedAt.After(r.registeredAt) && !slices.Contains(earlier.twinIDs, r.FileID)
}

// recordReport needs the right to read the prefix of report.
func (t *rendererTable) recordReport(caller *Caller, report apitypes.RendererReport, now time.Time) error {
	if err := caller.checkPrefix(report.Prefix); err != nil {
		return err
	}
	record := &rendererRecord{
		RendererReport: report, owner: caller.Name(), receivedAt: now, failingSince: now, registeredAt: now,
	}
	if caller.HasToken() {
		record.secretExpiresAt = caller.record.Load().ExpiresAt
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeVanishedLocked(now)
	position := slices.IndexFunc(t.records, func(r *rendererRecord) bool {
		return r.isSameFile(record) || r.Once && r.isSameJob(record)
	})
	if position < 0 {
		position = slices.IndexFunc(t.records, func(r *rendererRecord) bool { return r.isRecoveredAs(record) })
	}
	isSameGroup := position >= 0 && t.records[position].getGroup() == record.getGroup()
	switch {
	case position >= 0 && report.Once && !t.records[position].Once:
		return nil // A single run does not show that the registered renderer works.
	case report.Once && report.Failure == "":
		t.deleteLocked(func(r *rendererRecord) bool { return r.Once && r.isSameJob(record) })
		return t.saveLocked()
	case position >= 0:
		t.replaceLocked(position, record)
	default:
		t.records, t.isUnsaved = append(t.records, record), true
	}
	t.removePredecessorsLocked(report.Output, now)
	if t.isUnsaved && !isSameGroup {
		t.enforceLimitLocked(now)
	}
	isTracked := slices.Contains(t.records, record)
	if err := t.saveBatchLocked(); err != nil || isTracked {
		return err
	}
	return errcode.New(errcode.Overloaded, "the node is at its limit of %d renderers, or of %d different prefixes",
		maxRecordCount, maxRendererCount)
}

// saveBatchLocked releases mutex once before it saves, so that the reports that wait for mutex share one write.
// Otherwise a burst of registrations holds mutex for one write each, and the node's status waits behind them all.
func (t *rendererTable) saveBatchLocked() error {
	if !t.isUnsaved {
		return nil
	}
	t.pendingSaveCount++
	t.mutex.Unlock()
	runtime.Gosched()
	t.mutex.Lock()
	t.pendingSaveCount--
	return t.saveLocked()
}

// flushBatchLocked saves for the reports in saveBatchLocked, so that no status shows their changes before the file
// has a revision for them. After a failure those reports repeat the write, and return its error.
func (t *rendererTable) flushBatchLocked() {
	if t.pendingSaveCount > 0 {
		_ = t.saveLocked()
	}
}

func (t *rendererTable) replaceLocked(position int, record *rendererRecord) {
	previous := t.records[position]
	if previous.Failure != "" {
		record.failingSince = previous.failingSince
	}
	if !previous.Once {
		record.registeredAt, record.twinIDs = previous.registeredAt, previous.twinIDs
	}
	t.isUnsaved = t.isUnsaved || record.Once != previous.Once || record.owner != previous.owner ||
		record.FileID != previous.FileID || !slices.Equal(record.Prefix, previous.Prefix) ||
		record.Ephemeral != previous.Ephemeral || record.Site != previous.Site || t.hasSuccessorLocked(position)
	t.records[position] = record
}

func (t *rendererTable) hasSuccessorLocked(position int) bool {
	earlier := t.records[position]
	return slices.ContainsFunc(t.records[position+1:], func(r *rendererRecord) bool { return r.canSucceed(earlier) })
}

func (t *rendererTable) deleteLocked(isDeleted func(*rendererRecord) bool) {
	count := len(t.records)
	t.records = slices.DeleteFunc(t.records, isDeleted)
	t.isUnsaved = t.isUnsaved || len(t.records) < count
}

// removeVanishedLocked ends the registrations whose Ephemeral has passed without a report.
func (t *rendererTable) removeVanishedLocked(now time.Time) (isChanged bool) {
	count := len(t.records)
	t.deleteLocked(func(r *rendererRecord) bool { return r.Ephemeral != 0 && now.Sub(r.receivedAt) > r.Ephemeral })
	return len(t.records) < count
}

// removePredecessorsLocked lets each new renderer of output succeed one that had stopped before it
// started, because a reboot or a new container changes a file's ID. Two that have run at the same
// time keep a record each.
func (t *rendererTable) removePredecessorsLocked(output string, now time.Time) {
	for _, successor := range slices.Clone(t.records) {
		if successor.Output != output {
			continue
		}
		earlier := t.records[:max(slices.Index(t.records, successor), 0)]
		position := slices.IndexFunc(earlier, func(r *rendererRecord) bool {
			return successor.canSucceed(r) && now.Sub(r.receivedAt) >= successionSilence
		})
		if position >= 0 {
			t.records, t.isUnsaved = slices.Delete(t.records, position, position+1), true
			successor.registeredAt = time.Time{}
		}
	}
}

// enforceLimitLocked drops records of the token that has the most: the failures of single runs, and then
// its newest renderers. The overflow record then fails every wait that one of those would have joined.
func (t *rendererTable) enforceLimitLocked(now time.Time) {
	for len(t.records) > maxRendererCount {
		// Too many groups are counted by group, so that a token with many servers does not pay for another's prefixes.
		counted, limit := t.records, maxRecordCount
		if firstRecords := listFirstOfEachGroup(t.records); len(firstRecords) > maxRendererCount {
			isOverflow := func(r *rendererRecord) bool { return r.Output == overflowOutput }
			if !slices.ContainsFunc(t.records, isOverflow) || len(firstRecords) > maxRendererCount+1 {
				counted, limit = firstRecords, maxRendererCount
			}
		}
		byOwner, largest, overflow := map[string][]*rendererRecord{}, "", (*rendererRecord)(nil)
		for _, record := range counted {
			if record.Output == overflowOutput {
				overflow = record
				continue
			}
			byOwner[record.owner] = append(byOwner[record.owner], record)
			if len(byOwner[record.owner]) >= len(byOwner[largest]) {
				largest = record.owner
			}
		}
		if len(counted) <= limit || overflow != nil && len(counted) == limit+1 {
			return
		}
		owned := byOwner[largest]
		dropped := owned[len(owned)-1]
		if position := slices.IndexFunc(owned, func(r *rendererRecord) bool { return r.Once }); position >= 0 {
			dropped = owned[position]
		}
		t.deleteLocked(func(r *rendererRecord) bool { return r == dropped })
		if dropped.Once {
			continue
		}
		if overflow == nil {
			overflow = &rendererRecord{failingSince: now, RendererReport: apitypes.RendererReport{
				Output: overflowOutput, Prefix: dropped.Prefix, Failure: apitypes.RenderLimit,
			}}
			t.records = append(t.records, overflow)
		}
		for !bytes.HasPrefix(dropped.Prefix, overflow.Prefix) {
			overflow.Prefix = overflow.Prefix[:len(overflow.Prefix)-1]
		}
	}
}

func (t *rendererTable) removeRenderer(caller *Caller, output, fileID string, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNamed := func(r *rendererRecord) bool { return r.Output == output && (fileID == "" || r.FileID == fileID) }
	isRemoved := func(r *rendererRecord) bool {
		isOwner := (fileID != "" || r.owner == caller.Name()) && r.Output != overflowOutput
		isWriter := caller.getGrants().write.AllowsKey(r.Prefix)
		return isNamed(r) && (isOwner && caller.checkPrefix(r.Prefix) == nil || isWriter)
	}
	if !slices.ContainsFunc(t.records, isNamed) {
		return errcode.New(errcode.NotFound, "no renderer of the output %.600q is registered at this node", output)
	} else if !slices.ContainsFunc(t.records, isRemoved) {
		return errcode.New(errcode.Forbidden,
			"unregistering %q needs the token that registered it, or one that may write its prefix", output)
	}
	if fileID != "" {
		t.removePredecessorsLocked(output, now.Add(successionSilence)) // One that still runs registers again.
		for _, r := range t.records {
			if r.Output == output && r.FileID != fileID && !slices.Contains(r.twinIDs, fileID) {
				r.twinIDs = append(r.twinIDs[max(len(r.twinIDs)+1-maxTwinCount, 0):], fileID)
			}
		}
	}
	previous := slices.Clone(t.records)
	t.deleteLocked(isRemoved)
	err := t.saveLocked()
	if err != nil {
		t.records = previous
	}
	return err
}

// listSecretExpiries returns when the secret of each renderer expires.
func (t *rendererTable) listSecretExpiries() (expiries []time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, record := range t.records {
		expiries = append(expiries, record.secretExpiresAt)
	}
	return expiries
}

// listRenderers returns the renderers in the order of their outputs.
func (t *rendererTable) listRenderers(now time.Time) []apitypes.Renderer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removeVanishedLocked(now) {
		_ = t.saveLocked() // After a failure, a restart waits for that renderer's Ephemeral once more.
	}
	t.flushBatchLocked()
	return describeRenderers(t.records, now)
}

// describeFollower takes both lists from one state of the table, so that no group is reported without its members.
func (t *rendererTable) describeFollower(self *registry.Follower, isStopping bool, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.flushBatchLocked()
	records := slices.DeleteFunc(slices.Clone(t.records), func(r *rendererRecord) bool {
		return isStopping && (r.Once || r.Ephemeral != 0)
	})
	self.Report.Renderers, self.EncodedFiles = describeRenderers(records, now), encodeGroupMembers(records)
}
