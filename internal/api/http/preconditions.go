package http

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
)

// The conditional request headers of RFC 9110, section 13.1.
const (
	headerIfMatch           = "If-Match"
	headerIfNoneMatch       = "If-None-Match"
	headerIfUnmodifiedSince = "If-Unmodified-Since"
)

// keyPattern is the pattern of the routes whose resource is one key. Only a key has an entity tag.
const keyPattern = "/v1/kv/*"

// entityTagPattern matches the first entity tag of a list, and the separators that follow it.
var entityTagPattern = regexp.MustCompile(`^(W/)?("[^"\x00-\x20\x7f]*")[ \t]*(?:,[ \t,]*|$)`)

// formatEntityTag returns the strong entity tag of a key that was last put at modIndex. It includes
// the cluster's ID, because a cluster that is rebuilt at the same address uses every index again.
func formatEntityTag(clusterID string, modIndex uint64) string {
	return `"` + strconv.FormatUint(modIndex, 10) + "-" + clusterID + `"`
}

// tagList is the value of If-Match or If-None-Match.
type tagList struct {
	// isWildcard is set for "*", which every existing key matches.
	isWildcard bool
	// modIndexes holds those of the tags that this cluster can have issued. No key matches any other tag.
	modIndexes []uint64
}

func (l *tagList) matchesIndex(modIndex uint64) bool {
	return l.isWildcard || slices.Contains(l.modIndexes, modIndex)
}

// preconditions holds a request's conditional headers. A field is nil if its header is absent.
type preconditions struct{ ifMatch, ifNoneMatch *tagList }

// parseTagList returns nil if the request lacks the header called name.
func (x *exchange) parseTagList(name string) (*tagList, error) {
	lines := x.request.Header[name]
	if lines == nil {
		return nil, nil
	}
	value := strings.Trim(strings.Join(lines, ","), " \t,")
	list := &tagList{isWildcard: value == "*"}
	for rest := value; !list.isWildcard; {
		parts := entityTagPattern.FindStringSubmatch(rest)
		if parts == nil {
			return nil, errcode.New(errcode.InvalidRequest,
				"%s is %.100q, expected * or the ETag of a GET, with its quotes", name, value)
		}
		isWeak, tag := parts[1] != "", parts[2]
		digits, _, _ := strings.Cut(tag[1:], "-")
		modIndex, _ := strconv.ParseUint(digits, 10, 64)
		isIssued := modIndex > 0 && tag == formatEntityTag(x.service.GetClusterID(), modIndex)
		// If-Match uses the strong comparison, which no weak tag passes.
		if isIssued && (!isWeak || name == headerIfNoneMatch) {
			list.modIndexes = append(list.modIndexes, modIndex)
		}
		if rest = rest[len(parts[0]):]; rest == "" {
			break
		}
	}
	slices.Sort(list.modIndexes)
	list.modIndexes = slices.Compact(list.modIndexes)
	return list, nil
}

// parsePreconditions sets x.preconditions. It refuses each one that matched would ignore, because
// the client would take the response as proof that it was true.
func (x *exchange) parsePreconditions(matched *route) (err error) {
	if matched.isSubrequest {
		return nil // They are about the resource that the proxy's client has asked for.
	}
	parsed, isRead := &x.preconditions, matched.method == http.MethodGet
	if parsed.ifMatch, err = x.parseTagList(headerIfMatch); err != nil {
		return err
	}
	if parsed.ifNoneMatch, err = x.parseTagList(headerIfNoneMatch); err != nil {
		return err
	}
	// RFC 9110 lets If-Match replace this header.
	if !isRead && parsed.ifMatch == nil && x.request.Header[headerIfUnmodifiedSince] != nil {
		return errcode.New(errcode.InvalidRequest, "%s is not supported, because nothing has a modification date; "+
			"use %s on a key", headerIfUnmodifiedSince, headerIfMatch)
	}
	// A response without an entity tag matches none that a cache lists, so the full response is right.
	isCacheValidation := isRead && parsed.ifNoneMatch != nil && !parsed.ifNoneMatch.isWildcard
	needsEntityTag := parsed.ifMatch != nil || parsed.ifNoneMatch != nil && !isCacheValidation
	if needsEntityTag && matched.pattern != keyPattern {
		return errcode.New(errcode.InvalidRequest, "%s and %s apply only to /v1/kv/{key}; "+
			`a transaction takes "conditions"`, headerIfMatch, headerIfNoneMatch)
	}
	return nil
}

// checkReadPreconditions sets the ETag of an existing key. If isAnswered, it has sent 304.
func (x *exchange) checkReadPreconditions(modIndex uint64) (isAnswered bool, err error) {
	x.setHeader("Etag", formatEntityTag(x.service.GetClusterID(), modIndex))
	if required := x.preconditions.ifMatch; required != nil && !required.matchesIndex(modIndex) {
		return false, errcode.New(errcode.ConditionFailed, "%s is false: the key was last put at index %d",
			headerIfMatch, modIndex)
	}
	if cached := x.preconditions.ifNoneMatch; cached != nil && cached.matchesIndex(modIndex) {
		x.writer.Header()["Cache-Control"] = noStore
		x.writer.WriteHeader(http.StatusNotModified)
		return true, nil
	}
	return false, nil
}

// buildKeyConditions translates the preconditions of a write of key, so that the leader decides them
// atomically with the write. An absent key compares as the index 0.
func (x *exchange) buildKeyConditions(key []byte) (conditions []txn.Condition, err error) {
	addCondition := func(comparison txn.Comparison, modIndex uint64) *txn.Condition {
		conditions = append(conditions, txn.RequireModIndex(kv.User, key, modIndex))
		added := &conditions[len(conditions)-1]
		added.Comparison = comparison
		return added
	}
	switch required := x.preconditions.ifMatch; {
	case required == nil:
	case required.isWildcard:
		addCondition(txn.NotEqual, 0)
	case len(required.modIndexes) == 0:
		addCondition(txn.Less, 0) // It is never true, but the leader checks the caller's rights first.
	case len(required.modIndexes) == 1:
		addCondition(txn.Equal, required.modIndexes[0])
	default:
		modIndex, err := x.chooseListedIndex(key, required)
		if err != nil {
			return nil, err
		}
		// A retry chooses again, and must still be the same request.
		addCondition(txn.Equal, modIndex).IsNumberDerived = true
	}
	if excluded := x.preconditions.ifNoneMatch; excluded != nil {
		if excluded.isWildcard {
			addCondition(txn.Equal, 0)
		}
		for _, modIndex := range excluded.modIndexes {
			addCondition(txn.NotEqual, modIndex)
		}
	}
	return conditions, nil
}

// chooseListedIndex reduces several tags to one, since a transaction has no disjunction. The client
// received each of them before this request, so a key that has none of them now will never have one.
func (x *exchange) chooseListedIndex(key []byte, required *tagList) (uint64, error) {
	options := service.ReadOptions{Linearizable: true, Timeout: x.query.getTimeout(), Site: service.Base}
	read, err := x.service.OpenRead(x.request.Context(), x.caller, &options)
	if err != nil {
		return 0, err
	}
	defer read.Release()
	chosen := required.modIndexes[0]
	err = read.Guard(func() error {
		_, modIndex, found, err := read.Get(key)
		if found && required.matchesIndex(modIndex) {
			chosen = modIndex
		}
		return err
	})
	return chosen, err
}
