package runtimeapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// maxCommandSize is half of HAProxy's default tune.bufsize, which must hold a command with its payload. HAProxy
// closes the connection at a larger one. Only an entry that is larger by itself is sent in a larger command.
const maxCommandSize = 8 << 10

// ErrNeedsReplacement reports a change that only ReplaceEntries can make, or can explain HAProxy's refusal of.
var ErrNeedsReplacement = errors.New("no command on one entry makes this change")

var (
	mapPattern = regexp.MustCompile(
		`(?m)^-?\d+ \((.*?)\) pattern loaded from file .*\. (curr_ver=\d+) next_ver=\d+ (entry_cnt=\d+)$`)
	// treeLookupPattern matches the lookups that HAProxy answers from a tree, with the most specific entry.
	treeLookupPattern   = regexp.MustCompile(`^type=(str|beg|ip), case=sensitive,`)
	nestedLookupPattern = regexp.MustCompile(`^type=(str|beg|end|ip), case=sensitive,`)
)

// Entry is one line of a map file. Key is not empty, and has no space and no leading #. Value has no space at either
// end. Neither has a control character: HAProxy has no escape for a newline.
type Entry struct{ Key, Value string }

// RefusedEntriesError names the entries that a converter of the map cannot parse, or that exceed HAProxy's buffer.
type RefusedEntriesError struct {
	Entries []Entry
	cause   error
}

func (e *RefusedEntriesError) Error() string {
	return fmt.Sprintf("add the key %.200q: %v", e.Entries[0].Key, e.cause)
}

func (e *RefusedEntriesError) Unwrap() error { return e.cause }

// Map is a map of one Session's process.
type Map struct {
	// Name is the path as HAProxy's configuration spells it.
	Name string
	// Revision differs from that of an earlier listing if the process is another, a version was committed, or the
	// number of entries has changed. A new process always has version 0, so once the caller has committed a version,
	// a restart shows even if the process ID repeats, as it does in a container.
	Revision string
	// Version is Revision without the number of entries.
	Version   string
	ProcessID string
	Session   *Session
}

// ListMaps returns the maps that the process has loaded.
func (s *Session) ListMaps() (maps []Map, err error) {
	answer, err := s.sendCommand("show map")
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(answer, "# id") {
		return nil, fmt.Errorf("%w `show map`: %.300q; the socket needs `level admin`", ErrRefused, answer)
	}
	for _, match := range mapPattern.FindAllStringSubmatch(answer, -1) {
		version := s.processID + " " + match[2]
		maps = append(maps, Map{
			Name: match[1], Revision: version + " " + match[3], Version: version, ProcessID: s.processID, Session: s,
		})
	}
	return maps, nil
}

// buildCommand appends the map's name and arguments, as text, to verb.
func (m Map) buildCommand(verb string, arguments ...string) string {
	command := verb + " " + argumentEscaper.Replace(m.Name)
	for _, argument := range arguments {
		command += " " + argumentEscaper.Replace(argument)
	}
	return command
}

// describeLookups returns a line for each kind of lookup that the configuration makes in the map, with its result
// for subject.
func (m Map) describeLookups(subject string) (iter.Seq[string], error) {
	answer, err := m.Session.sendCommand(m.buildCommand("get map", subject))
	return strings.SplitSeq(answer, "\n"), err
}

// ScanEntries calls visit with each entry of the current version. HAProxy releases its lock after each buffer, so an
// entry that changes meanwhile can have either value, or be missing. key and value are valid only during the call.
func (m Map) ScanEntries(visit func(key, value []byte)) error {
	return m.Session.scanLines(m.buildCommand("show map"), func(line []byte) error {
		address, entry, _ := bytes.Cut(line, []byte(" "))
		if !bytes.HasPrefix(address, []byte("0x")) {
			return fmt.Errorf("%w `show map`: %.300q", ErrRefused, line)
		}
		key, value, _ := bytes.Cut(entry, []byte(" "))
		visit(key, value)
		return nil
	})
}

// HasOrderedLookups reports whether some lookup returns the first entry that matches, as map_end and map_sub do.
// AddEntry makes its entry the last.
func (m Map) HasOrderedLookups() (bool, error) {
	lookups, err := m.describeLookups("-")
	for lookup := range lookups {
		if !treeLookupPattern.MatchString(lookup) {
			return true, err
		}
	}
	return false, err
}

// ClassifyLookups reports whether each key matches only itself, as with map_str, and whether of two keys that match one
// subject, one always contains the other.
func (m Map) ClassifyLookups() (isExact, isNested bool, _ error) {
	lookups, err := m.describeLookups("-")
	isExact, isNested = err == nil, err == nil
	for lookup := range lookups {
		isExact = isExact && strings.HasPrefix(lookup, "type=str, case=sensitive,")
		isNested = isNested && nestedLookupPattern.MatchString(lookup)
	}
	return isExact, isNested, err
}

// AddEntry adds an entry whose key the map lacks.
func (m Map) AddEntry(entry Entry) error {
	if entry.getSize() > maxCommandSize {
		return ErrNeedsReplacement
	}
	return m.addEntries("add map", []Entry{entry})
}

// addEntries uses a payload, in which nothing is syntax but the newline and the first space.
// Unlike an argument, it can hold an empty value.
func (m Map) addEntries(verb string, entries []Entry) error {
	var command strings.Builder
	command.WriteString(m.buildCommand(verb) + " <<\n")
	for _, entry := range entries {
		command.WriteString(entry.Key)
		command.WriteByte(' ')
		command.WriteString(entry.Value)
		command.WriteByte('\n')
	}
	return m.Session.sendChange(command.String())
}

// DeleteEntry deletes an entry that the map has. Before version 2.9, HAProxy visits every entry to find it.
func (m Map) DeleteEntry(key string) error {
	command := m.buildCommand("del map", key)
	if len(command) > maxCommandSize {
		return ErrNeedsReplacement
	}
	return m.Session.sendChange(command)
}

// SetEntry changes the value of an entry that the map has, at the cost of DeleteEntry. subject must match that entry.
func (m Map) SetEntry(entry Entry, subject string) error {
	command := m.buildCommand("set map", entry.Key, entry.Value)
	if entry.Value == "" || len(command) > maxCommandSize {
		return ErrNeedsReplacement // An argument cannot be empty.
	}
	if err := m.Session.sendChange(command); err != nil {
		return err
	}
	// If a converter such as map_ip_int cannot parse the value, HAProxy 2.6 keeps the old one and reports no error.
	lookups, err := m.describeLookups(subject)
	if err != nil {
		return err
	}
	for lookup := range lookups {
		acceptsAnyValue := strings.HasSuffix(lookup, `, type="str"`) || strings.HasSuffix(lookup, ", value=none")
		if !acceptsAnyValue && !strings.Contains(lookup, `key="`+entry.Key+`", value="`+entry.Value+`", type=`) {
			return ErrNeedsReplacement
		}
	}
	return nil
}

// ReplaceEntries makes entries the whole map, at once and in that order. After an error the map answers as before,
// unless only the answer to the commit was lost.
//
// The entries of a version that failed take HAProxy's memory until the next commit. They are not cleared, because
// `clear map` visits all current entries for each 100 that it deletes, while it blocks every lookup.
func (m Map) ReplaceEntries(entries []Entry) error {
	if err := m.addTrialVersion(entries); err != nil {
		return err
	}
	verb, version, err := m.prepareVersion()
	if err != nil {
		return err
	}
	// One attempt finds every refused entry, because each attempt takes memory.
	refusal := &RefusedEntriesError{}
	for len(entries) > 0 {
		batch := entries[:countBatchEntries(entries)]
		if err = m.addEntries(verb, batch); errors.Is(err, ErrRefused) {
			err = m.findRefusedEntries(verb, batch, err, refusal)
		}
		if err != nil {
			return err
		}
		entries = entries[len(batch):]
	}
	if len(refusal.Entries) > 0 {
		return refusal
	}
	return m.Session.sendChange(m.buildCommand("commit map @" + version))
}

// prepareVersion returns a new, empty version, and the verb that adds entries to it.
func (m Map) prepareVersion() (verb, version string, err error) {
	answer, err := m.Session.sendCommand(m.buildCommand("prepare map"))
	if err != nil {
		return "", "", err
	}
	version = strings.TrimPrefix(answer, "New version created: ")
	if _, err := strconv.ParseUint(version, 10, 32); err != nil {
		return "", "", fmt.Errorf("%w `prepare map`: %.300q", ErrRefused, answer)
	}
	return "add map @" + version, version, nil
}

// addTrialVersion adds the largest of entries to a version that is never committed, for two reasons.
//
// Each thread of HAProxy caches the results of ordered lookups until an entry is added or deleted. A commit alone does
// not invalidate them, so after the commit over an empty map, a lookup from just before it would stay "no match". The
// commit deletes the entries of all earlier versions, so with this one it always deletes an entry.
//
// And HAProxy closes the connection at a command that exceeds tune.bufsize. That must show before the other entries
// have taken memory.
func (m Map) addTrialVersion(entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	largest := slices.MaxFunc(entries, func(a, b Entry) int { return cmp.Compare(a.getSize(), b.getSize()) })
	verb, _, err := m.prepareVersion()
	if err != nil {
		return err
	}
	err = m.addEntries(verb, []Entry{largest})
	isClosed := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	if isClosed && largest.getSize() > maxCommandSize {
		return &RefusedEntriesError{[]Entry{largest}, fmt.Errorf("%w: its %d bytes exceed tune.bufsize",
			ErrRefused, largest.getSize())}
	} else if errors.Is(err, ErrRefused) {
		return nil // The replacement finds this entry, and the others that are refused.
	}
	return err
}

func (e Entry) getSize() int { return len(e.Key) + len(e.Value) + len(" \n") }

// countBatchEntries returns how many of entries, and at least one, the next payload takes.
func countBatchEntries(entries []Entry) int {
	var size int
	for count, entry := range entries {
		if size += entry.getSize(); size > maxCommandSize && count > 0 {
			return count
		}
	}
	return len(entries)
}

// findRefusedEntries repeats a refused batch entry by entry, because HAProxy's error does not name the line.
func (m Map) findRefusedEntries(verb string, batch []Entry, batchErr error, refusal *RefusedEntriesError) error {
	for i := range batch {
		if err := m.addEntries(verb, batch[i:i+1]); errors.Is(err, ErrRefused) {
			refusal.Entries, refusal.cause = append(refusal.Entries, batch[i]), cmp.Or(refusal.cause, err)
			batchErr = nil
		} else if err != nil {
			return err
		}
	}
	return batchErr
}
