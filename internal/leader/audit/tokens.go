package audit

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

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
	prefixes := slices.Concat(token.ReadPrefixes, token.WritePrefixes, token.OwnedPrefixes, token.JoinPrefixes)
	if token.Admin || token.Backup || token.Join != "" && len(token.JoinPrefixes) == 0 {
		prefixes = []string{""}
	}
	return system.AuditChange{Action: action, Subject: token.Name, Detail: detail, Prefixes: prefixes}
}
