package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// maxFieldLength bounds the characters of one field in a detail, such as a guard's schema.
const maxFieldLength = 2000

// describeRecordOp describes an operation on kv.System, if an administrator manages its record.
// Tokens have describeTokens.
func describeRecordOp(state kv.Reader, op *kv.Op) (change system.AuditChange, isAudited bool) {
	switch {
	case system.Sites.Contains(op.Key):
		change = describeRecord(state, op, system.Sites, describeSite)
	case system.Revocations.Contains(op.Key):
		change = describeRecord(state, op, system.Revocations, describeRevocation)
	case system.MemberRequests.Contains(op.Key):
		change = describeRecord(state, op, system.MemberRequests, describeMemberRequest)
	case system.GuaranteedRates.Contains(op.Key):
		change = describeRecord(state, op, system.GuaranteedRates, describeGuaranteedRate)
	case system.Guards.Contains(op.Key):
		change = describePolicy(state, op, system.Guards, "guard set", "guard remove")
	case system.Freezes.Contains(op.Key):
		change = describePolicy(state, op, system.Freezes, "freeze", "freeze remove")
	case versions.Marks.Contains(op.Key):
		change = describePrefixChange("history unmark", string(op.Key[len(versions.Marks):]), "")
	}
	return change, change.Action != ""
}

// decodeRecords returns the record of op before and after it, or nil for one that is absent. A record
// that cannot be decoded has the fields that could.
func decodeRecords[T any](state kv.Reader, op *kv.Op, table system.Table[T]) (before, after *T) {
	if item, found := state.GetItem(kv.System, op.Key); found {
		record, _ := table.Decode(item)
		before = &record
	}
	if op.Kind == kv.Put {
		record, _ := table.Decode(kv.Item{Key: op.Key, Value: op.Value})
		after = &record
	}
	return before, after
}

// describeRecord describes nothing if the record is absent both before and after op.
func describeRecord[T any](
	state kv.Reader, op *kv.Op, table system.Table[T], describe func(before, after *T) system.AuditChange,
) system.AuditChange {
	before, after := decodeRecords(state, op, table)
	if before == nil && after == nil {
		return system.AuditChange{}
	}
	return describe(before, after)
}

func describePolicy[T any](
	state kv.Reader, op *kv.Op, table system.Table[T], setAction, removeAction string,
) system.AuditChange {
	return describeRecord(state, op, table, func(before, after *T) system.AuditChange {
		change := describePrefixChange(setAction, string(op.Key[len(table):]), formatFields(before, after))
		if after == nil {
			change.Action = removeAction
		}
		return change
	})
}

func describeSite(before, after *system.Site) system.AuditChange {
	change := system.AuditChange{
		Action: "site update", Subject: cmp.Or(after, before).Name, Detail: formatFields(before, after),
	}
	switch {
	case before == nil || after != nil && before.Retired && !after.Retired:
		change.Action = "site add"
	case after == nil || after.Retired && !before.Retired:
		change.Action = "site retire"
	case !after.RevokedBefore.Equal(before.RevokedBefore):
		change.Action = "cert revoke"
	case after.Maintenance != before.Maintenance || after.MaintenanceNote != before.MaintenanceNote:
		change.Action = "site maintenance"
	case !maps.Equal(after.Labels, before.Labels):
		change.Action = "site label"
	}
	if previous, next := listStoredPrefixes(before), listStoredPrefixes(after); !slices.Equal(previous, next) {
		change.Prefixes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous, next))))
	}
	return change
}

// listStoredPrefixes returns the prefixes that a site of followers may copy. Other sites get no keys through a token.
func listStoredPrefixes(site *system.Site) []string {
	switch {
	case site == nil || site.Retired || !site.IsFollower:
		return nil
	case len(site.Prefixes) == 0:
		return []string{""}
	}
	return site.Prefixes
}

func describeRevocation(before, after *system.Revocation) system.AuditChange {
	return system.AuditChange{
		Action: "cert revoke", Subject: cmp.Or(after, before).Name, Detail: formatFields(before, after),
	}
}

func describeMemberRequest(_, request *system.MemberRequest) system.AuditChange {
	if request == nil {
		return system.AuditChange{}
	}
	change := system.AuditChange{
		Action: "member " + request.Action, Subject: cmp.Or(request.Name, request.Added.Name), Detail: "requested",
	}
	if request.Added.Name != "" {
		change.Detail += " voter=" + formatVoters([]system.Site{request.Added})
	}
	return change
}

func describeGuaranteedRate(before, after *system.GuaranteedRate) system.AuditChange {
	detail := formatFields(cmp.Or(before, &system.DefaultGuaranteedRate), cmp.Or(after, &system.DefaultGuaranteedRate))
	return system.AuditChange{Action: "limits set", Subject: "guaranteed rate", Detail: detail}
}

// formatFields lists the JSON fields that differ between two records, or those of the
// only one that is not nil.
func formatFields[T any](before, after *T) string {
	previous, next := collectFields(before), collectFields(after)
	union := maps.Clone(previous)
	maps.Copy(union, next)
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(union)) {
		switch {
		case before == nil || after == nil:
			parts = append(parts, fmt.Sprintf("%s=%.*s", name, maxFieldLength, union[name]))
		case previous[name] != next[name]:
			parts = append(parts, name+"="+formatChange(cmp.Or(previous[name], "unset"), cmp.Or(next[name], "unset")))
		}
	}
	return strings.Join(parts, " ")
}

// formatChange returns "previous->next". If one exceeds maxFieldLength, both start shortly before their
// first difference, and "..." marks each omission.
func formatChange(previous, next string) string {
	const contextLength = 100
	texts, start := [...][]rune{[]rune(previous), []rune(next)}, 0
	if max(len(texts[0]), len(texts[1])) > maxFieldLength {
		for start < min(len(texts[0]), len(texts[1])) && texts[0][start] == texts[1][start] {
			start++
		}
		start = max(0, start-contextLength)
	}
	formatExcerpt := func(text []rune) string {
		end := min(len(text), start+maxFieldLength)
		excerpt := string(text[start:end])
		if start > 0 {
			excerpt = "..." + excerpt
		}
		if end < len(text) {
			excerpt += "..."
		}
		return excerpt
	}
	return formatExcerpt(texts[0]) + "->" + formatExcerpt(texts[1])
}

// omittedFields lists the hash of a secret, and what an entry says elsewhere.
var omittedFields = []string{"secret_hash", "name", "prefix", "created_at", "author", "time", "maintenance_note"}

func collectFields[T any](record *T) map[string]string {
	var encodedFields map[string]json.RawMessage
	encoded, _ := json.Marshal(record) // Records hold plain fields only.
	_ = json.Unmarshal(encoded, &encodedFields)
	fields := map[string]string{}
	for name, value := range encodedFields {
		if !slices.Contains(omittedFields, name) {
			fields[name] = string(value)
		}
	}
	return fields
}
