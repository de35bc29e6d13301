package render

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// placeholderValue replaces a value that the file's syntax cannot represent. It is one plain word, which
	// every syntax accepts.
	placeholderValue = "epilog-unrenderable"
	// maxListedEntryCount bounds the entries that an error message names.
	maxListedEntryCount = 10
)

// ErrUnrenderable reports entries that the file lacks, or holds with placeholderValue.
var ErrUnrenderable = errors.New("cannot be rendered")

// fault is an entry that the proxy cannot get as it is stored.
type fault struct {
	item  Item
	cause error
	// outcome is what the file does instead, if it is still right without a selection. Otherwise it is "".
	outcome string
	// isKeyFault is set if no value could be written for the key, so that no earlier file has it either.
	isKeyFault bool
	// isSyntaxKey is set if a template prints the key where the proxy takes it for syntax.
	isSyntaxKey bool
	// isRefusal is set if the file could hold the entry, but HAProxy does not load it.
	isRefusal bool
}

// faultError lists the faults of the keys under prefix.
type faultError struct {
	prefix string
	faults []fault
}

func (e *faultError) Error() string { return e.describeFaults().Error() }

// describeFaults returns an error that wraps ErrUnrenderable, but does not make selectState try again.
func (e *faultError) describeFaults() error {
	var descriptions []string
	for _, entry := range e.faults[:min(len(e.faults), maxListedEntryCount)] {
		subject := strings.TrimSpace(fmt.Sprintf("key %.200q %s", e.prefix+entry.item.Key, entry.outcome))
		descriptions = append(descriptions, fmt.Sprintf("%s: %v", subject, entry.cause))
	}
	return fmt.Errorf("%s %w: %s", plural.FormatCount(len(e.faults), "key"), ErrUnrenderable,
		strings.Join(descriptions, "; "))
}

// getStep returns the step that the site's status names.
func (e *faultError) getStep() apitypes.RenderFailure {
	if slices.ContainsFunc(e.faults, func(entry fault) bool { return entry.isRefusal }) {
		return apitypes.RenderProbe
	}
	return apitypes.RenderFormat
}

// unrenderableEntries collects the entries that a Formatter cannot write as they are stored.
//
// Refusing the file for one such entry would keep every later change from the proxy. In two cases the file is right
// without further measures, and is installed, while the rendering is reported as failed:
//
//   - A value is replaced. Suppose that 10.0.0.0/8 is "allow" and 10.1.0.0/16 is "deny\n". Without the second entry,
//     its addresses would get "allow", and in a blocklist an edited reason would lift the block. With placeholderValue
//     they still match their own entry, and get a value that equals neither "allow" nor "deny", as in Epilog's own
//     lookup.
//   - A key that matches nothing in Epilog's own lookup either is left out.
//
// Any other entry that is left out would change an answer, so a selection withholds its whole transaction.
type unrenderableEntries struct{ faultError }

// omitKey records that the Formatter cannot write the key of item.
func (u *unrenderableEntries) omitKey(item Item, cause error) {
	u.faults = append(u.faults, fault{item: item, cause: cause, isKeyFault: true})
}

// skipUnmatchableKey records that the Formatter does not write item, which no lookup can return.
func (u *unrenderableEntries) skipUnmatchableKey(item Item, cause error) {
	u.faults = append(u.faults, fault{item: item, cause: cause, outcome: "is omitted"})
}

// replaceValue returns the text that the Formatter writes instead of the value of item.
func (u *unrenderableEntries) replaceValue(item Item, cause error) string {
	u.faults = append(u.faults, fault{item: item, cause: cause, outcome: "gets the value " + placeholderValue})
	return placeholderValue
}

// buildError returns nil if every entry was written as it is stored.
func (u *unrenderableEntries) buildError() error {
	if len(u.faults) == 0 {
		return nil
	}
	return u.describeFaults()
}

// requireUsable fails with a faultError if the content must not be installed. With isStrict, every fault prevents that.
func (u *unrenderableEntries) requireUsable(isStrict bool) error {
	var faults []fault
	for _, entry := range u.faults {
		if isStrict || entry.outcome == "" {
			entry.outcome = ""
			faults = append(faults, entry)
		}
	}
	if len(faults) == 0 {
		return nil
	}
	return &faultError{u.prefix, faults}
}
