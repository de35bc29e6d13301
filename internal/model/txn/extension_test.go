package txn

import (
	"bytes"
	"testing"

	"github.com/hulvane/epilog/internal/model/wire"
)

func TestExtensionIsReadOrRefusedButNeverIgnored(t *testing.T) {
	known := extensions
	t.Cleanup(func() { extensions = known })
	request := &Request{ID: "id"}
	extensions = nil
	plainEncoding, plainDigest := AppendRequest(nil, request), request.Digest()
	for _, test := range []struct{ isSet, isDerived bool }{{false, false}, {true, false}, {true, true}} {
		var decoded string
		extensions = []extension{{
			tag: 200, isDerived: test.isDerived,
			isSet:    func(*Request) bool { return test.isSet },
			appendTo: func(buffer []byte, _ *Request) []byte { return wire.AppendBytes(buffer, "field") },
			readInto: func(reader *wire.Reader, _ *Request) { decoded = reader.Text() },
		}}
		encoded := AppendRequest(nil, request)
		reader := wire.NewReader(encoded)
		if ReadRequest(reader); reader.Finish() != nil || (decoded == "field") != test.isSet {
			t.Errorf("%+v: decoded %q with error %v", test, decoded, reader.Err())
		}
		if bytes.Equal(encoded, plainEncoding) == test.isSet {
			t.Errorf("%+v: encoding = %x, and %x without extensions", test, encoded, plainEncoding)
		}
		if (request.Digest() != plainDigest) != (test.isSet && !test.isDerived) {
			t.Errorf("%+v: digest = %x, and %x without extensions", test, request.Digest(), plainDigest)
		}
		extensions, reader = nil, wire.NewReader(encoded)
		if ReadRequest(reader); (reader.Finish() != nil) != test.isSet {
			t.Errorf("%+v: error of a decoder without the extension = %v", test, reader.Err())
		}
	}
}
