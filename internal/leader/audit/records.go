package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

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
	}
	return change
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
			parts = append(parts, name+"="+union[name])
		case previous[name] != next[name]:
			parts = append(parts, name+"="+cmp.Or(previous[name], "unset")+"->"+cmp.Or(next[name], "unset"))
		}
	}
	return strings.Join(parts, " ")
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
			fields[name] = fmt.Sprintf("%.*s", maxFieldLength, value)
		}
	}
	return fields
}

// tokenUpdate is what a commit does to the records of one token, which has one for each secret.
type tokenUpdate struct {
	// before and after are the current secret, if the commit changes it.
	before, after *system.Token
	// anySecret has the token's name and rights.
	anySecret *system.Token
	// previousExpiresAt is the end of the grace period that the commit sets.
	previousExpiresAt time.Time
}

// describeTokens returns one change for each token whose secrets ops change.
func describeTokens(state kv.Reader, ops []kv.Op) (changes []system.AuditChange) {
	updates := map[string]tokenUpdate{}
	for i := range ops {
		if ops[i].Space != kv.System || !system.Tokens.Contains(ops[i].Key) {
			continue
		}
		before, after := decodeRecords(state, &ops[i], system.Tokens)
		secret := cmp.Or(after, before)
		if secret == nil {
			continue
		}
		update := updates[secret.Name]
		update.anySecret = secret
		if before != nil && !before.IsPrevious {
			update.before = before
		}
		if after != nil && !after.IsPrevious {
			update.after = after
		} else if after != nil && after.ExpiresAt.After(update.previousExpiresAt) {
			update.previousExpiresAt = after.ExpiresAt
		}
		updates[secret.Name] = update
	}
	for _, name := range slices.Sorted(maps.Keys(updates)) {
		changes = append(changes, updates[name].describe())
	}
	return changes
}

func (u tokenUpdate) describe() system.AuditChange {
	action, detail := "token rotate", formatFields(u.before, u.after)
	switch {
	case u.before == nil && u.after == nil:
		action = "token revoke previous"
	case u.before == nil:
		action = "token create"
	case u.after == nil:
		action = "token revoke"
	case !u.previousExpiresAt.IsZero():
		detail = strings.TrimSpace(detail + " previous_expires_at=" + u.previousExpiresAt.Format(time.RFC3339))
	}
	return describeToken(action, u.anySecret, detail)
}

func describeToken(action string, token *system.Token, detail string) system.AuditChange {
	prefixes := slices.Concat(token.ReadPrefixes, token.WritePrefixes)
	if token.Admin {
		prefixes = []string{""}
	}
	return system.AuditChange{Action: action, Subject: token.Name, Detail: detail, Prefixes: prefixes}
}
