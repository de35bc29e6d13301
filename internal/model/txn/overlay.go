package txn

import (
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// Limits on an OverlayChange.
const (
	// DefaultRevertAfter is the RevertAfter of a rollout that is started without one.
	DefaultRevertAfter = time.Hour
	// MaxRevertAfter keeps a rollout from becoming a permanent difference, which is what an override is for.
	MaxRevertAfter = 30 * 24 * time.Hour
	// MaxSelectorCount lets a rollout name each site of a large fleet.
	MaxSelectorCount = 1024
)

// OverlayAction selects what an OverlayChange does.
type OverlayAction uint8

// The actions. Their numbers are part of stored digests.
const (
	// StartRollout shows the Publication of the request only to the selected sites.
	StartRollout OverlayAction = iota
	// PromoteRollout adds the selected sites, if there is a selector, and renews the deadline.
	PromoteRollout
	// FinishRollout selects every site. The leader then makes the rollout an applied version.
	FinishRollout
	// AbortRollout withdraws the rollout from every site. The Message of the request is the reason.
	AbortRollout
	// ChangeOverride applies the Ops of the request to the overrides of the selected sites. A put sets an
	// override. A delete removes one, so that those sites follow the ordinary value again.
	ChangeOverride
)

// OverlayChange makes a Request change what only some sites see.
type OverlayChange struct {
	Action OverlayAction
	// Prefix and RolloutID name the rollout to promote, finish or abort. The ID is the index of its start, so
	// a delayed request cannot affect a later rollout of the same prefix.
	Prefix    []byte
	RolloutID uint64
	// Selectors are united. Each is "KEY=VALUE" or "percent=N".
	Selectors []string
	// RevertAfter is the elapsed time from the commit until the leader aborts the rollout. If it is 0, a start
	// takes DefaultRevertAfter, and a promotion the previous value.
	RevertAfter time.Duration
	// PlannedStages, if set for a start, is the stages that its client will take, such as "ring=canary:5m". The
	// leader refuses the start if a guard would refuse one of them, or the finish after the last.
	PlannedStages string
}

// NamesRollout reports whether c, which may be nil, acts on a rollout that has been started.
func (c *OverlayChange) NamesRollout() bool {
	return c != nil && c.Action != StartRollout && c.Action != ChangeOverride
}

// MayExtendRollout reports whether c, which may be nil, can show a rollout in progress to further sites.
func (c *OverlayChange) MayExtendRollout() bool {
	return c != nil && (c.Action == FinishRollout || c.Action == PromoteRollout && len(c.Selectors) > 0)
}

// HasOverlayAction reports whether r has an OverlayChange with action.
func (r *Request) HasOverlayAction(action OverlayAction) bool {
	return r.Overlay != nil && r.Overlay.Action == action
}

// AbortCommand is in the message of each conflict of a publication with a rollout in progress, and of no other error.
const AbortCommand = "epilog rollout abort"

// IsRolloutConflict tells such a conflict from a false condition, which has the same code.
func IsRolloutConflict(err error) bool {
	return errcode.Of(err) == errcode.ConditionFailed && strings.Contains(err.Error(), AbortCommand)
}

// Overridden says that a committed write does not show at some sites, because an override of its keys wins there.
type Overridden struct {
	// Sites is in order.
	Sites []string `json:"sites"`
	// Keys holds the first few overridden keys of the write, for display.
	Keys []string `json:"keys"`
}

func (r *Request) validateOverlay() error {
	change := r.Overlay
	if change == nil {
		return nil
	}
	refuse := func(format string, arguments ...any) error {
		return errcode.New(errcode.InvalidRequest, format, arguments...)
	}
	hasWriteOptions := len(r.ElseOps)+len(r.StepOpCounts) > 0 || r.KeepsPermanentKeys || r.CountsSkipped
	needsSelector := change.Action == StartRollout || change.Action == ChangeOverride
	hasDeadline := change.Action == StartRollout || change.Action == PromoteRollout
	switch {
	case hasWriteOptions:
		return refuse("a rollout or an override cannot be combined with keep_permanent or count_skipped")
	case needsSelector && len(change.Selectors) == 0:
		return refuse(`"only" is empty, expected a selector such as "ring=canary"`)
	case !needsSelector && !hasDeadline && len(change.Selectors) > 0:
		return refuse(`"only" applies to a promotion, not to a finish or an abort`)
	case len(change.Selectors) > MaxSelectorCount:
		return errcode.New(errcode.TooLarge, "selector count is %d, over the limit of %d",
			len(change.Selectors), MaxSelectorCount)
	case !hasDeadline && change.RevertAfter != 0:
		return refuse("revert_after applies only to the start or the promotion of a rollout")
	case change.RevertAfter < 0 || change.RevertAfter > MaxRevertAfter:
		return refuse("revert_after is %v, expected a positive duration of at most %v",
			change.RevertAfter, MaxRevertAfter)
	case change.Action != StartRollout && change.PlannedStages != "":
		return refuse("planned_stages applies only to the start of a rollout")
	case change.Action == StartRollout:
		return r.validateRolloutStart()
	case change.Action == ChangeOverride:
		return r.validateOverride()
	case change.RolloutID == 0 || len(change.Prefix) == 0 || len(change.Prefix) > kv.MaxKeySize:
		return refuse(`expected the "prefix" and the "id" of a rollout`)
	case len(r.Ops) > 0 || r.Publication != nil:
		return refuse("a promotion, a finish or an abort has no operations")
	}
	return nil
}

func (r *Request) validateRolloutStart() error {
	intent, systemOpCount := r.GetIntent(), countSystemOps(r.Ops)
	var problem string
	switch {
	case intent == nil || intent.Target != "":
		problem = "needs a complete rule set, and cannot be a rollback"
	case r.Publication.Prune:
		problem = "cannot prune, because a temporary value is the same at every site; prune with a later apply"
	case systemOpCount != 1: // That one is the mark of the prefix.
		problem = "cannot be combined with freeze or keep_versions"
	case !utf8.Valid(r.Publication.Prefix):
		problem = "needs a prefix in UTF-8"
	default:
		return nil
	}
	return errcode.New(errcode.InvalidRequest, "a rollout %s", problem)
}

func (r *Request) validateOverride() error {
	isUnsupported := func(op kv.Op) bool { return op.Space != kv.User || op.IsReplacement }
	isExpiring := func(op kv.Op) bool { return op.TTL != 0 || op.ExpiresAt != 0 }
	switch {
	case r.Publication != nil || slices.ContainsFunc(r.Ops, isUnsupported):
		return errcode.New(errcode.InvalidRequest,
			"an override cannot be combined with rule_set, replace_prefix, freeze or keep_versions")
	case slices.ContainsFunc(r.Ops, isExpiring):
		return errcode.New(errcode.InvalidRequest, "an override cannot have a ttl or an expires_at")
	}
	return nil
}

var overlayExtension = extension{
	tag:   60,
	isSet: func(r *Request) bool { return r.Overlay != nil },
	appendTo: func(buffer []byte, r *Request) []byte {
		change := r.Overlay
		buffer = wire.AppendBytes(append(buffer, byte(change.Action)), change.Prefix)
		buffer = wire.AppendUvarints(buffer, change.RolloutID, uint64(change.RevertAfter))
		buffer = wire.AppendBytes(buffer, change.PlannedStages)
		return wire.AppendList(buffer, change.Selectors, func(buffer []byte, selector *string) []byte {
			return wire.AppendBytes(buffer, *selector)
		})
	},
	readInto: func(reader *wire.Reader, r *Request) {
		r.Overlay = &OverlayChange{
			Action: OverlayAction(reader.Enum(byte(ChangeOverride))), Prefix: reader.Bytes(),
			RolloutID: reader.Uvarint(), RevertAfter: time.Duration(reader.Uvarint()),
			PlannedStages: reader.Text(), Selectors: wire.ReadList(reader, 1, (*wire.Reader).Text),
		}
	},
}
