package http

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
)

// maxTimeout bounds how long a client can make one request wait.
const maxTimeout = time.Hour

// query holds a request's parameters. A missing or empty parameter has the zero
// value. Handlers check err once, after their last getter.
type query struct {
	// parameters is no url.Values, because building that map takes longer than a lookup in the store.
	parameters []parameter
	err        error
}

type parameter struct{ name, value string }

// parseParameters accepts what url.ParseQuery does, if each name is in allowed and occurs once.
func (q *query) parseParameters(encoded string, allowed []string) error {
	for pair := range strings.SplitSeq(encoded, "&") {
		if pair == "" {
			continue
		}
		name, value, _ := strings.Cut(pair, "=")
		name, nameErr := url.QueryUnescape(name)
		value, valueErr := url.QueryUnescape(value)
		if err := cmp.Or(nameErr, valueErr); err != nil {
			return errcode.New(errcode.InvalidRequest, "query: %v", err)
		} else if strings.Contains(pair, ";") { // Some proxies take it for a separator.
			return errcode.New(errcode.InvalidRequest, "query: invalid semicolon separator in query")
		}
		if !slices.Contains(allowed, name) {
			return errcode.New(errcode.InvalidRequest, "unknown parameter %.64q; this endpoint accepts %q",
				name, allowed)
		} else if q.Has(name) {
			return errcode.New(errcode.InvalidRequest, "parameter %s is repeated", name)
		}
		q.parameters = append(q.parameters, parameter{name, value})
	}
	return nil
}

func (q *query) findParameter(name string) (value string, found bool) {
	for _, candidate := range q.parameters {
		if candidate.name == name {
			return candidate.value, true
		}
	}
	return "", false
}

// Get is that of url.Values.
func (q *query) Get(name string) string {
	value, _ := q.findParameter(name)
	return value
}

// Has is that of url.Values.
func (q *query) Has(name string) bool {
	_, found := q.findParameter(name)
	return found
}

func (q *query) rejectParameter(name, expected string) {
	q.err = errcode.New(errcode.InvalidRequest, "%s is %.64q, expected %s", name, q.Get(name), expected)
}

func (q *query) getUint(name string) uint64 {
	text := q.Get(name)
	if text == "" {
		return 0
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		q.rejectParameter(name, "an unsigned integer")
	}
	return number
}

// getLimit returns the parameter "limit", reduced to maximum.
func (q *query) getLimit(defaultLimit, maximum int) int {
	if limit := q.getUint("limit"); limit > 0 {
		return int(min(limit, uint64(maximum)))
	}
	return defaultLimit
}

// getDuration returns 1 ns for "0s", to tell it from a missing parameter.
func (q *query) getDuration(name string) time.Duration {
	text := q.Get(name)
	if text == "" {
		return 0
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		q.rejectParameter(name, `a duration such as "3s" or "250ms"`)
	}
	return max(duration, time.Nanosecond)
}

func (q *query) getTimeout() time.Duration { return min(q.getDuration("timeout"), maxTimeout) }

func (q *query) getBool(name string) bool {
	text := q.Get(name)
	if text != "" && text != "true" && text != "false" {
		q.rejectParameter(name, `"true" or "false"`)
	}
	return text == "true"
}

func (q *query) getPrefix() []byte {
	prefix := q.Get("prefix")
	if len(prefix) > kv.MaxKeySize {
		q.err = newLimitError("prefix size in bytes", int64(len(prefix)), kv.MaxKeySize)
	}
	return []byte(prefix)
}

// getReadOptions refuses to read a state older than min_index.
func (q *query) getReadOptions() service.ReadOptions {
	options := q.parseReadOptions()
	if options.Index != 0 && options.Index < options.MinIndex {
		q.rejectParameter("index", "at least min_index")
	}
	return options
}

func (q *query) parseReadOptions() service.ReadOptions {
	if len(q.parameters) == 0 {
		return service.ReadOptions{}
	}
	consistency := q.Get("consistency")
	if consistency != "" && consistency != "local" && consistency != "linearizable" {
		q.rejectParameter("consistency", `"linearizable" or "local"`)
	}
	return service.ReadOptions{
		MinIndex: q.getUint("min_index"), Index: q.getUint("index"), Linearizable: consistency == "linearizable",
		Timeout: q.getTimeout(), MaxStaleness: q.getDuration("max_staleness"),
	}
}

func newLimitError(subject string, actual, limit int64) error {
	return errcode.New(errcode.TooLarge, "%s is at least %d, over the limit of %d", subject, actual, limit)
}
