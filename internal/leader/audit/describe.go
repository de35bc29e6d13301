package audit

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// ClusterAuthor is the author of the entries that no token has caused directly.
	ClusterAuthor = "(cluster)"
	// maxChangesSize bounds the changes of an entry. It fits the enrolment of about 1,000 sites.
	maxChangesSize = 192 << 10
	// maxNamedOpCount is how many operations of an override are listed one by one.
	maxNamedOpCount = 20
)

// addChange always keeps the first change. An entry is never staged, so each part of a change is
// bounded: too many prefixes are replaced by the one that covers them.
func (d *Draft) addChange(change system.AuditChange) {
	const changeOverhead, prefixOverhead, maxTextLength = 48, 3, 32 << 10
	if !utf8.ValidString(change.Subject) {
		change.Subject = strconv.Quote(change.Subject) // JSON would replace its bytes.
	}
	change.Subject = fmt.Sprintf("%.*s", maxTextLength, change.Subject)
	change.Detail = fmt.Sprintf("%.*s", maxTextLength, change.Detail)
	prefixesSize := 0
	for i, prefix := range change.Prefixes {
		change.Prefixes[i] = trimToUTF8(prefix)
		prefixesSize += prefixOverhead + len(prefix)
	}
	if prefixesSize > maxChangesSize {
		covering := kv.FindCommonPrefix(slices.Min(change.Prefixes), slices.Max(change.Prefixes))
		covering = covering[:min(len(covering), kv.MaxKeySize)]
		change.Prefixes, prefixesSize = []string{trimToUTF8(covering)}, prefixOverhead+len(covering)
	}
	d.changesSize += changeOverhead + len(change.Action) + len(change.Subject) + len(change.Detail) + prefixesSize
	if d.changesSize > maxChangesSize && len(d.entry.Changes) > 0 {
		d.entry.OmittedCount++
	} else {
		d.entry.Changes = append(d.entry.Changes, change)
	}
}

// trimToUTF8 returns the start of prefix that JSON can hold. It covers the same keys, or more.
func trimToUTF8(prefix string) string {
	if index := strings.IndexRune(prefix, utf8.RuneError); index >= 0 {
		return prefix[:index]
	}
	return prefix
}

// DescribeCommit returns the entry for applying ops, which request has resolved to, to state.
// It is nil if the commit is an ordinary write. deletions is the result of DescribeDeletions.
func DescribeCommit(
	state kv.Reader, request *txn.Request, author string, ops []kv.Op, deletions ...system.AuditChange,
) *Draft {
	isSystemOp := func(op kv.Op) bool { return op.Space == kv.System }
	if !request.Override && len(deletions) == 0 && !slices.ContainsFunc(ops, isSystemOp) {
		return nil
	}
	draft := &Draft{
		entry: system.AuditEntry{Author: author, Message: request.Message, Override: request.Override},
		class: classRuleSet,
	}
	if request.Override {
		draft.class = classOverride
	}
	summary := summarizeOps(ops)
	if request.Publication != nil {
		draft.addChange(describePublication(request.Publication, summary))
	} else {
		for _, deletion := range deletions {
			draft.addChange(deletion)
		}
		if request.Override {
			draft.addOverride(ops, summary)
		}
		if request.KeepsPermanentKeys && summary.totalCount == 0 {
			draft.addHiddenPuts(ops)
		}
	}
	for _, change := range describeTokens(state, ops) {
		draft.addChange(change)
		draft.class = classAdministration
	}
	for i := range ops {
		op := &ops[i]
		if op.Space != kv.System {
			continue
		}
		if op.Kind == kv.Put && versions.Marks.Contains(op.Key) {
			if request.Publication == nil {
				draft.addChange(describeMark(string(op.Key[len(versions.Marks):]), summary))
			}
		} else if change, isAudited := describeRecordOp(state, op); isAudited {
			draft.addChange(change)
			draft.class = classAdministration
		}
	}
	if len(draft.entry.Changes) == 0 {
		return nil
	}
	return draft
}

// opSummary describes the user operations of a transaction.
type opSummary struct {
	// counts is indexed by kv.OpKind.
	counts       [kv.DeleteRange + 1]int
	totalCount   int
	commonPrefix []byte
}

var opNames = [...]string{kv.Put: "put", kv.Delete: "delete", kv.DeleteRange: "delete range"}

func summarizeOps(ops []kv.Op) (summary opSummary) {
	for i := range ops {
		if ops[i].Space != kv.User {
			continue
		}
		prefix := findCoveringPrefix(&ops[i])
		if summary.totalCount > 0 {
			prefix = kv.FindCommonPrefix(summary.commonPrefix, prefix)
		}
		summary.commonPrefix = prefix
		summary.counts[ops[i].Kind]++
		summary.totalCount++
	}
	return summary
}

func (s opSummary) String() string {
	text := fmt.Sprintf("puts=%d deletes=%d", s.counts[kv.Put], s.counts[kv.Delete])
	if count := s.counts[kv.DeleteRange]; count > 0 {
		text += fmt.Sprintf(" range_deletes=%d", count)
	}
	return text
}

// findCoveringPrefix returns a prefix of every key that op can change.
func findCoveringPrefix(op *kv.Op) []byte {
	if op.Kind != kv.DeleteRange || bytes.Equal(op.End, kv.PrefixRange(op.Key).End) {
		return op.Key
	}
	return kv.FindCommonPrefix(op.Key, op.End)
}

func describePrefixChange(action, prefix, detail string) system.AuditChange {
	return system.AuditChange{Action: action, Subject: prefix, Detail: detail, Prefixes: []string{prefix}}
}

func describePublication(publication *txn.Publication, summary opSummary) system.AuditChange {
	change := describePrefixChange("apply", string(publication.Prefix), summary.String())
	if publication.RestoredIndex != 0 {
		change.Action, change.Detail = "rollback", fmt.Sprintf("to=%d %s", publication.RestoredIndex, change.Detail)
	}
	if publication.Tag != "" {
		change.Detail += " tag=" + publication.Tag
	}
	if publication.Prune {
		change.Detail += " prune=true"
	}
	return change
}

// describeMark also covers a transaction that changes keys beside its mark.
func describeMark(prefix string, summary opSummary) system.AuditChange {
	if summary.totalCount == 0 {
		return describePrefixChange("history mark", prefix, "")
	}
	return describePrefixChange("apply", prefix, summary.String())
}

func (d *Draft) addOverride(ops []kv.Op, summary opSummary) {
	if summary.totalCount > maxNamedOpCount {
		d.addChange(describePrefixChange("write", string(summary.commonPrefix), summary.String()))
		return
	}
	for i := range ops {
		if op := &ops[i]; op.Space == kv.User {
			d.addChange(system.AuditChange{
				Action: opNames[op.Kind], Subject: string(op.Key), Prefixes: []string{string(findCoveringPrefix(op))},
			})
		}
	}
}

// addHiddenPuts describes a transaction whose puts are all hidden by permanent entries. It changes no visible
// value, so neither a watch nor the history has it, and nothing else would name the author of those values.
func (d *Draft) addHiddenPuts(ops []kv.Op) {
	var puts []kv.Op
	for i := range ops {
		key, isHidden := bytes.CutPrefix(ops[i].Key, versions.HiddenRecords.Start)
		if isHidden && ops[i].Kind == kv.Put {
			puts = append(kv.GrowOps(puts, 1), kv.Op{Key: key})
		}
	}
	if summary := summarizeOps(puts); summary.totalCount > 0 {
		d.addChange(describePrefixChange("hidden put", string(summary.commonPrefix), summary.String()))
	}
}

func newClusterDraft(change system.AuditChange) *Draft {
	draft := &Draft{entry: system.AuditEntry{Author: ClusterAuthor}, class: classAdministration}
	draft.addChange(change)
	return draft
}

func formatVoters(voters []system.Site) string {
	names := make([]string, len(voters))
	for i, voter := range voters {
		names[i] = voter.Name + "@" + voter.Address
	}
	slices.Sort(names)
	return strings.Join(names, ",")
}

// DescribeVoterSet returns the entry for replacing the voters in state, or nil if they stay
// the same or are the first. revocations are those of the voters that leave.
func DescribeVoterSet(state kv.Reader, next system.VoterSet, revocations []kv.Op) *Draft {
	previous, found, _ := system.VoterSets.Get(state, "")
	before, after := formatVoters(previous.Voters), formatVoters(next.Voters)
	if !found || before == after {
		return nil
	}
	draft := newClusterDraft(system.AuditChange{
		Action: "voters change", Subject: "voters", Detail: before + " -> " + after,
	})
	for i := range revocations {
		draft.addChange(describeRecord(state, &revocations[i], system.Revocations, describeRevocation))
	}
	return draft
}

// DescribeRestore returns the entry for the start of a history whose first state is state.
func DescribeRestore(state kv.Reader, restore system.Restore) (*Draft, error) {
	if restore.IsVouch {
		return newClusterDraft(system.AuditChange{
			Action: "vouch", Subject: fmt.Sprint("state at index ", restore.BackupIndex),
			Detail: "voters=" + formatVoters(restore.Voters), Prefixes: []string{""},
		}), nil
	}
	draft := newClusterDraft(system.AuditChange{
		Action: "restore", Subject: fmt.Sprint("backup at index ", restore.BackupIndex),
		Detail: "voters=" + formatVoters(restore.Voters), Prefixes: []string{""},
	})
	tokens, err := system.Tokens.List(state)
	for _, token := range tokens {
		draft.addChange(describeToken("token restore", &token, formatFields(nil, &token)))
	}
	return draft, err
}
