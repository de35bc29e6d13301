package rollout

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// Every node decodes the records that have not ended whenever one changes.
	maxRolloutCount, maxOverrideCount = 256, 4096
	// So that no token can keep out the others, one with fewer than reservedOverridesPerToken may add
	// reservedOverrideCount more.
	reservedOverridesPerToken, reservedOverrideCount = 1024, 3 * maxOverrideCount
	// maxRecordsSize bounds those records of one commit that cannot be staged, and so must fit in a block.
	maxRecordsSize = 192 << 10
)

// Input is what the decision of one request depends on.
type Input struct {
	State   kv.Reader
	Request *txn.Request
	Time    kv.Instant
	// Author and WriteGrant are those of the request's token.
	Author     string
	WriteGrant system.Grant
	// Catalog is that of State, and Overlays the result of its Match for Request.
	Catalog  *Catalog
	Overlays Overlays
	// Roster is set if Request has an Overlay, or if Overlays has an override.
	Roster *Roster
	// Rules holds at least those of the keys that Request concerns.
	Rules policy.Rules
	// IDSeed determines the IDs of new overlays. It is unique to the request, and the same in each of its
	// evaluations, because the keys of staged entries contain the ID.
	IDSeed []byte
}

// buildID returns the ID of the new overlay with number. Among 10,000 records, the chance that
// a new ID equals one of them is under 10^-15.
func (in *Input) buildID(number int) system.OverlayID {
	return system.OverlayID(xxhash.Sum64(binary.AppendUvarint(slices.Clip(in.IDSeed), uint64(number))))
}

// checkFreezes is policy.Rules.CheckFreezes, unless the request bypasses freezes.
func (in *Input) checkFreezes(isChanged func(keys kv.Range) bool) error {
	if in.Request.Override {
		return nil
	}
	return in.Rules.CheckFreezes(in.State, isChanged)
}

// Change is what a request does to overlays. It holds no reference into a state. The zero Change does nothing.
type Change struct {
	// EntryOps may be staged.
	EntryOps []kv.Op
	// Audit describes the change of each record.
	Audit []system.AuditChange
	// Notices holds sentences for the user.
	Notices []string
	// IsExtension is set for a finish, and for a promotion that adds a stage.
	IsExtension bool
	// records holds the new records. Their indexes, times and deadlines are known only at the commit.
	records []system.Overlay
}

// HasRecords reports whether BuildRecordOps returns anything.
func (c *Change) HasRecords() bool { return len(c.records) > 0 }

// addRecord adds overlay. The audit omits it if action is empty.
func (c *Change) addRecord(overlay system.Overlay, action, detail string) {
	if c.records = append(c.records, overlay); action != "" {
		prefix := string(overlay.Prefix)
		c.Audit = append(c.Audit,
			system.AuditChange{Action: action, Subject: prefix, Detail: detail, Prefixes: []string{prefix}})
	}
}

// checkSize refuses records that would not fit in the final block of their transaction.
func (c *Change) checkSize() error {
	if size := kv.SumSizes(c.BuildRecordOps(0, kv.Instant{})); size > maxRecordsSize {
		return errcode.New(errcode.TooLarge, "the request changes %d bytes of the records of rollouts and overrides, "+
			"over the limit of %d; name fewer sites or keys at once, or give the sites a label", size, maxRecordsSize)
	}
	return nil
}

// BuildRecordOps returns the puts of the records for a commit at index and now. So a deadline
// counts from the commit, however long the entries took to stage.
func (c *Change) BuildRecordOps(index uint64, now kv.Instant) (ops []kv.Op) {
	for _, overlay := range c.records {
		if overlay.Override != nil {
			overlay.Override = new(*overlay.Override)
			overlay.Override.Time = now.GetWallTime()
		}
		if overlay.Rollout != nil {
			stampRollout(&overlay, index, now)
		}
		ops = append(ops, overlay.BuildPutOp())
	}
	return ops
}

// stampRollout gives the new parts of a rollout, which have no index yet, those of their commit.
func stampRollout(overlay *system.Overlay, index uint64, now kv.Instant) {
	rollout := *overlay.Rollout
	overlay.Rollout, rollout.Stages = &rollout, slices.Clone(rollout.Stages)
	if stage := &rollout.Stages[len(rollout.Stages)-1]; stage.Index == 0 {
		stage.Index, stage.Time, stage.Elapsed = index, now.GetWallTime(), now.Elapsed
	}
	if rollout.End != nil && rollout.End.Index == 0 {
		rollout.End = new(*rollout.End)
		rollout.End.Index, rollout.End.Time, rollout.End.Elapsed = index, now.GetWallTime(), now.Elapsed
	}
	if overlay.ElapsedDeadline = 0; overlay.State == system.OverlayActive {
		deadline := now.Add(rollout.RevertAfter)
		overlay.ElapsedDeadline, rollout.RevertAt = deadline.Elapsed, deadline.GetWallTime()
	}
}

// newConflict returns the error for a request that another overlay, or the end of its own, rules out.
func newConflict(format string, arguments ...any) error {
	return errcode.New(errcode.ConditionFailed, format, arguments...)
}

func formatSelectors(selectors []system.Selector) string {
	const maxLength = 2000
	texts := make([]string, len(selectors))
	for i, selector := range selectors {
		texts[i] = string(selector)
	}
	return fmt.Sprintf("%.*s", maxLength, strings.Join(texts, ","))
}
