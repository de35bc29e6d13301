package txn

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// Intent makes a complete Publication what the commands apply and rollback do. The leader refuses a change
// of a nested rule set and an unconfirmed consequence, commits nothing if the rule set is already as
// desired, and returns an Outcome.
type Intent struct {
	// Target, if set, is what a rollback restores: PreviousVersion, a tag or an index. The request has no user keys.
	Target string
	// OmittedIndex, unless 0, abbreviates the request: each key that the publication may change, that was
	// last put up to that index, and that no operation names, is desired as it is stored. OmittedHash
	// is the sum of policy.HashKey over those keys. If it differs, the condition is false.
	OmittedIndex, OmittedHash uint64
	// Request.Digest leaves out the remaining fields, so a retry may add them.
	Confirmed Confirmation
	// PastState is set once the leader has answered ErrPastStateNeeded.
	PastState *PastState
	// isDefault is set by AddDefaultIntent. Such an Intent is neither encoded nor part of the Digest.
	isDefault bool
}

// Confirmation is the consequences that the user has accepted.
type Confirmation struct {
	All bool `json:"all,omitzero"`
	// Loss accepts that the rule set becomes empty, or that an apply deletes most of it.
	Loss bool `json:"loss,omitzero"`
	// AddedIndex accepts the removal of the permanent keys that other writers have added up to that index.
	AddedIndex uint64 `json:"added_index,omitzero"`
	// RestoredIndex accepts that PreviousVersion means that index although the rule set is already rolled back.
	RestoredIndex uint64 `json:"restored_index,omitzero"`
}

// PastItem is one value of a key in a past state.
type PastItem struct {
	kv.Item
	IsHidden bool
}

// AppendOwner appends what item has beside its key, value, indexes and ExpiresAt.
func (item *PastItem) AppendOwner(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBool(buffer, item.IsPublished), item.IsHidden)
	return wire.AppendUvarints(buffer, uint64(item.ElapsedDeadline))
}

// ReadOwner reads what AppendOwner wrote into item.
func (item *PastItem) ReadOwner(reader *wire.Reader) {
	item.IsPublished, item.IsHidden, item.ElapsedDeadline = reader.Bool(), reader.Bool(), int64(reader.Uvarint())
}

// PastState is the keys at the Target of a rollback, which a node has read from the log.
type PastState struct {
	Items []PastItem
	// OmittedCount counts the permanent keys that Items lacks because they are still stored.
	OmittedCount uint64
}

// ErrPastStateNeeded asks for a PastState, or for one without omissions.
var ErrPastStateNeeded = &errcode.Error{
	Code: errcode.Compacted, Message: "the leader does not have the keys at the index that the rollback restores",
}

// Summary counts the keys under the prefix of a Publication by what happens to them.
type Summary struct {
	Added     int `json:"added"`
	Updated   int `json:"updated"`
	Deleted   int `json:"deleted"`
	Unchanged int `json:"unchanged"`
	// KeptExpiring counts the keys that have only a temporary value, and KeptNested the keys of nested rule sets.
	KeptExpiring int `json:"kept_expiring"`
	KeptNested   int `json:"kept_nested"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("%d added, %d updated, %d deleted, %d unchanged", s.Added, s.Updated, s.Deleted, s.Unchanged)
	if s.KeptExpiring > 0 {
		text += fmt.Sprintf(", %d kept (expiring keys of other writers)", s.KeptExpiring)
	}
	if s.KeptNested > 0 {
		text += fmt.Sprintf(", %d kept (nested rule sets)", s.KeptNested)
	}
	return text
}

// Outcome is what the leader made of an Intent, or of a request with CountsSkipped.
type Outcome struct {
	// Summary is nil only in the answer to a retry whose first answer cannot be rebuilt.
	Summary       *Summary `json:"summary,omitzero"`
	RestoredIndex uint64   `json:"restored_index,omitzero"`
	// Notices holds sentences for the user.
	Notices []string `json:"notices,omitempty"`
	// SkippedExpired and SkippedPermanent count the puts that Request.CountsSkipped names.
	SkippedExpired   int `json:"skipped_expired,omitzero"`
	SkippedPermanent int `json:"skipped_permanent,omitzero"`
	// Overridden is set if some sites do not see a key of the write.
	Overridden *Overridden `json:"overridden,omitzero"`
	// Conflict explains a Result.ConditionFailed that a rollout or an override has caused.
	Conflict string `json:"conflict,omitempty"`
}

// RollbackPreview is what a rollback would do.
type RollbackPreview struct {
	Outcome
	// Consequences holds what needs confirmation, and Confirmation accepts it.
	Consequences []string     `json:"consequences,omitempty"`
	Confirmation Confirmation `json:"confirmation"`
}

// ParseTargetIndex returns the index that target names, or 0 if it is a name.
func ParseTargetIndex(target string) uint64 {
	if index, err := strconv.ParseUint(target, 10, 64); err == nil {
		return index
	}
	return 0
}

// ValidateTarget returns an error unless target can be that of an Intent.
func ValidateTarget(target string) error {
	if target != PreviousVersion && ParseTargetIndex(target) == 0 && ValidateTag(target) != nil {
		return errcode.New(errcode.InvalidRequest,
			"the rollback's target is %.200q, expected previous, a tag, or an index from `epilog history`", target)
	}
	return nil
}

// FormatRollbackMessage returns the message of a rollback's commit, for that of its request.
func FormatRollbackMessage(restoredIndex uint64, message string) string {
	if message != "" {
		message = ": " + message
	}
	return fmt.Sprintf("rollback to index %d%s", restoredIndex, message)
}

// GetIntent returns the Intent of the Publication of r, or nil.
func (r *Request) GetIntent() *Intent {
	if r.Publication == nil {
		return nil
	}
	return r.Publication.Intent
}

// AddDefaultIntent returns r, or a copy with an Intent that confirms nothing if r is a complete publication without
// one. That deletes the keys which it does not name, so it is checked as an apply is. Only the leader calls it, so that
// a request has the same Digest through a node of any release.
func (r *Request) AddDefaultIntent() *Request {
	if r.Publication == nil || !r.Publication.IsComplete || r.Publication.Intent != nil {
		return r
	}
	request, publication := *r, *r.Publication
	request.Publication, publication.Intent = &publication, &Intent{isDefault: true}
	return &request
}

// ListPastItems returns the items of the PastState of r.
func (r *Request) ListPastItems() []PastItem {
	if intent := r.GetIntent(); intent != nil && intent.PastState != nil {
		return intent.PastState.Items
	}
	return nil
}

func (r *Request) validateIntent() error {
	p, intent := r.Publication, r.Publication.Intent
	isUserOp := func(op kv.Op) bool { return op.Space == kv.User }
	switch {
	case intent == nil:
		return nil
	case !p.IsComplete:
		return errcode.New(errcode.InvalidRequest, "confirmed needs complete or rollback_to")
	case intent.Target == "":
		return nil
	case intent.OmittedIndex|p.RestoredIndex != 0 || slices.ContainsFunc(r.Ops[p.countImpliedOps():], isUserOp):
		return errcode.New(errcode.InvalidRequest, "rollback_to excludes ops, omitted_index and restored_index")
	case len(FormatRollbackMessage(1<<63, r.Message)) > MaxMessageSize:
		return errcode.New(errcode.TooLarge, "the rollback's message is over the limit of %d bytes", MaxMessageSize)
	}
	keys := kv.PrefixRange(p.Prefix)
	for _, item := range r.ListPastItems() {
		if err := ValidateOp(&kv.Op{Key: item.Key, Value: item.Value}); err != nil {
			return err
		} else if !keys.Contains(item.Key) || item.ExpiresAt < 0 {
			return errcode.New(errcode.InvalidRequest, "the past key %q is not one of prefix %q", item.Key, p.Prefix)
		}
	}
	return ValidateTarget(intent.Target)
}

func hasIntent(r *Request) bool { return r.GetIntent() != nil && !r.GetIntent().isDefault }

func appendIntent(buffer []byte, r *Request) []byte {
	intent := r.GetIntent()
	return wire.AppendUvarints(wire.AppendBytes(buffer, intent.Target), intent.OmittedIndex, intent.OmittedHash)
}

func readIntent(reader *wire.Reader, r *Request) {
	if r.Publication == nil {
		reader.Failf("an intent without a publication")
		return
	}
	r.Publication.Intent = &Intent{Target: reader.Text(), OmittedIndex: reader.Uvarint(), OmittedHash: reader.Uvarint()}
}

func appendIntentAdditions(buffer []byte, r *Request) []byte {
	confirmed, past := r.GetIntent().Confirmed, r.GetIntent().PastState
	buffer = wire.AppendBool(wire.AppendBool(buffer, confirmed.All), confirmed.Loss)
	buffer = wire.AppendBool(wire.AppendUvarints(buffer, confirmed.AddedIndex, confirmed.RestoredIndex), past != nil)
	if past == nil {
		return buffer
	}
	buffer = wire.AppendList(buffer, past.Items, func(buffer []byte, item *PastItem) []byte {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, item.Key), item.Value)
		return wire.AppendUvarints(buffer, item.ModIndex, uint64(item.ExpiresAt))
	})
	return wire.AppendUvarints(buffer, past.OmittedCount)
}

func readIntentAdditions(reader *wire.Reader, r *Request) {
	const minItemSize = 4
	intent := r.GetIntent()
	if intent == nil {
		reader.Failf("a confirmation without an intent")
		return
	}
	intent.Confirmed = Confirmation{
		All: reader.Bool(), Loss: reader.Bool(), AddedIndex: reader.Uvarint(), RestoredIndex: reader.Uvarint(),
	}
	if !reader.Bool() {
		return
	}
	items := wire.ReadList(reader, minItemSize, func(reader *wire.Reader) PastItem {
		return PastItem{Item: kv.Item{
			Key: reader.Bytes(), Value: reader.Bytes(), ModIndex: reader.Uvarint(), ExpiresAt: int64(reader.Uvarint()),
		}}
	})
	intent.PastState = &PastState{Items: items, OmittedCount: reader.Uvarint()}
}

func hasExpiringPastItems(r *Request) bool {
	return slices.ContainsFunc(r.ListPastItems(), func(item PastItem) bool { return item.ExpiresAt != 0 })
}

func appendPastOwners(buffer []byte, r *Request) []byte {
	for _, item := range r.ListPastItems() {
		buffer = item.AppendOwner(buffer)
	}
	return buffer
}

func readPastOwners(reader *wire.Reader, r *Request) {
	items := r.ListPastItems()
	for i := range items {
		items[i].ReadOwner(reader)
	}
	if !hasExpiringPastItems(r) {
		reader.Failf("a list of owners without an expiring past item")
	}
}

func hasDeadline(op kv.Op) bool { return op.ExpiresAt != 0 }

func hasDeadlines(r *Request) bool { return slices.ContainsFunc(r.Ops, hasDeadline) }

func appendDeadlines(buffer []byte, r *Request) []byte {
	for i := range r.Ops {
		buffer = wire.AppendUvarints(buffer, uint64(r.Ops[i].ExpiresAt))
	}
	return buffer
}

func readDeadlines(reader *wire.Reader, r *Request) {
	for i := range r.Ops {
		r.Ops[i].ExpiresAt = int64(reader.Uvarint())
	}
	if !hasDeadlines(r) {
		reader.Failf("a list of deadlines without one")
	}
}
