package txn

import (
	"bytes"
	"regexp"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// Publication makes a Request an applied version of the rule set under Prefix.
type Publication struct {
	Prefix []byte
	// IsComplete says that Ops delete Prefix and then put every key of the rule set.
	// The leader replaces them by the difference from its state at the commit.
	IsComplete bool
	// Prune makes nested rule sets part of the rule set, and removes temporary values.
	Prune bool
	Tag   string
	// RestoredIndex is the target of a rollback, or 0.
	RestoredIndex uint64
	// NotPublishedSince, unless 0, is the condition that Prefix has had no applied version
	// after that index.
	NotPublishedSince uint64
	// UnchangedSince, unless 0, is the condition that the rule set has not changed after that index. Outside any
	// rule set nothing records a deletion, so Prefix must also still have PermanentKeyCount keys that do not expire.
	UnchangedSince, PermanentKeyCount uint64
	Intent                            *Intent
}

// PreviousVersion names the applied version before the current one, so it is not a tag.
const PreviousVersion = "previous"

var (
	tagPattern   = regexp.MustCompile(`^[[:alnum:]][[:alnum:]._/@:+-]{0,127}$`)
	indexPattern = regexp.MustCompile(`^[0-9]+$`)
)

// ValidateTag returns an error unless tag can name a version.
func ValidateTag(tag string) error {
	if !tagPattern.MatchString(tag) {
		return errcode.New(errcode.InvalidRequest,
			"tag is %.200q, expected up to 128 letters, digits and ._/@:+- that start with a letter or digit", tag)
	}
	if tag == PreviousVersion || indexPattern.MatchString(tag) {
		return errcode.New(errcode.InvalidRequest,
			"tag %q would be taken for an index or for the previous version; use a name such as v%s", tag, tag)
	}
	return nil
}

// countImpliedOps returns how many operations the client did not send itself.
func (p *Publication) countImpliedOps() int {
	if p != nil && p.IsComplete {
		return 1
	}
	return 0
}

func (r *Request) validatePublication() error {
	p, ops := r.Publication, r.Ops
	if p == nil {
		return nil
	}
	if r.KeepsPermanentKeys || r.CountsSkipped {
		return errcode.New(errcode.InvalidRequest, "keep_permanent and count_skipped cannot be combined with rule_set")
	}
	keys := kv.PrefixRange(p.Prefix)
	for i := p.countImpliedOps(); i < len(ops); i++ {
		op := &ops[i]
		if op.Space == kv.User && (op.Kind == kv.DeleteRange || !keys.Contains(op.Key)) {
			return errcode.New(errcode.InvalidRequest,
				"the operation on %q is not a put or a delete of one key under prefix %q", op.Key, p.Prefix)
		}
	}
	if p.IsComplete && (len(ops) == 0 || ops[0].Kind != kv.DeleteRange || !bytes.Equal(ops[0].Key, p.Prefix)) {
		return errcode.New(errcode.InvalidRequest, "a complete rule set must start by deleting its prefix %q", p.Prefix)
	}
	if err := r.validateIntent(); err != nil || p.Tag == "" {
		return err
	}
	return ValidateTag(p.Tag)
}

// reservedField ends an encoded Publication. Stored digests and leaders of format 2 depend on it.
const reservedField = 0

func appendPublication(buffer []byte, p *Publication) []byte {
	buffer = wire.AppendBool(buffer, p != nil)
	if p == nil {
		return buffer
	}
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, p.Prefix), p.Tag)
	buffer = wire.AppendBool(wire.AppendBool(buffer, p.IsComplete), p.Prune)
	return wire.AppendUvarints(buffer, p.RestoredIndex, p.NotPublishedSince, p.UnchangedSince, p.PermanentKeyCount,
		reservedField)
}

func readPublication(reader *wire.Reader) *Publication {
	if !reader.Bool() {
		return nil
	}
	p := &Publication{
		Prefix: reader.Bytes(), Tag: reader.Text(), IsComplete: reader.Bool(), Prune: reader.Bool(),
		RestoredIndex: reader.Uvarint(), NotPublishedSince: reader.Uvarint(),
		UnchangedSince: reader.Uvarint(), PermanentKeyCount: reader.Uvarint(),
	}
	reader.Enum(reservedField)
	return p
}

// ShareCount is what the percentages of one guard have counted in the earlier parts of a check.
type ShareCount struct {
	Guard []byte `json:"guard_base64"`
	// Kind is "delete", "add" or "change".
	Kind string `json:"kind"`
	// RuleSets counts the keys of all rule sets, Temporary the temporary keys, and Own the keys of RuleSet.
	RuleSets  int    `json:"rule_sets,omitzero"`
	Temporary int    `json:"temporary,omitzero"`
	RuleSet   []byte `json:"rule_set_base64,omitempty"`
	Own       int    `json:"own,omitzero"`
}
