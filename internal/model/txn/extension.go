package txn

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/wire"
)

// extension is a part of a Request that an older leader does not know, and must not ignore.
//
// It is encoded after the rest of the request, and only if it is set. So a request without
// one is the same in every release, and a leader that lacks one refuses the whole request.
type extension struct {
	// tag identifies it in the encoding and in digests, so it never changes.
	tag byte
	// isDerived is set if a node, not the client, supplies it. Request.Digest then leaves it out.
	isDerived bool
	isSet     func(*Request) bool
	appendTo  func([]byte, *Request) []byte
	readInto  func(*wire.Reader, *Request)
}

// pastOwnersTag is required with an expiring PastItem, which would otherwise pass for a temporary value.
const pastOwnersTag = 5

// extensions is in the order of the tags.
var extensions = []extension{
	{tag: 1, isSet: hasIntent, appendTo: appendIntent, readInto: readIntent},
	{tag: 2, isDerived: true, isSet: hasIntent, appendTo: appendIntentAdditions, readInto: readIntentAdditions},
	{tag: 3, isSet: hasDeadlines, appendTo: appendDeadlines, readInto: readDeadlines},
	{
		tag: 4, isSet: func(r *Request) bool { return r.CountsSkipped },
		appendTo: func(buffer []byte, _ *Request) []byte { return buffer },
		readInto: func(_ *wire.Reader, r *Request) { r.CountsSkipped = true },
	},
	{
		tag: pastOwnersTag, isDerived: true, isSet: hasExpiringPastItems,
		appendTo: appendPastOwners, readInto: readPastOwners,
	},

	stepsExtension,
	{
		tag: 51, isSet: func(r *Request) bool { return r.ChangeDigest != 0 },
		appendTo: func(buffer []byte, r *Request) []byte { return wire.AppendUvarints(buffer, r.ChangeDigest) },
		readInto: func(reader *wire.Reader, r *Request) { r.ChangeDigest = reader.Uvarint() },
	},
	{
		tag: 52, isDerived: true, isSet: func(r *Request) bool { return r.Deadline != requestid.Deadline{} },
		appendTo: func(buffer []byte, r *Request) []byte { return requestid.AppendDeadline(buffer, r.Deadline) },
		readInto: func(reader *wire.Reader, r *Request) { r.Deadline = requestid.ReadDeadline(reader) },
	},
	overlayExtension,
	leaseExtension,
}

func (r *Request) appendExtensions(buffer []byte, includesDerived bool) []byte {
	for i := range extensions {
		if e := &extensions[i]; (includesDerived || !e.isDerived) && e.isSet(r) {
			buffer = e.appendTo(append(buffer, e.tag), r)
		}
	}
	return buffer
}

// readExtensions reads the rest of reader.
func (r *Request) readExtensions(reader *wire.Reader) {
	hasPastOwners := false
	for remaining := extensions; reader.Len() > 0; {
		tag := reader.Byte()
		index := slices.IndexFunc(remaining, func(e extension) bool { return e.tag == tag })
		if index < 0 {
			reader.Failf("extension %d is unknown, repeated or out of order", tag)
			return
		}
		remaining[index].readInto(reader, r)
		remaining, hasPastOwners = remaining[index+1:], hasPastOwners || tag == pastOwnersTag
	}
	if !hasPastOwners && hasExpiringPastItems(r) {
		reader.Failf("expiring past items without extension %d", pastOwnersTag)
	}
}
